#!/bin/bash
# Bug: B12
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# runbook.md: "Interrupting any `tidemark` command, and running it again" is always safe; restore.md: "A restore that is interrupted
# can be run again." `restore --to --store s3://…` copies the genesis first, and the second attempt takes that for a cluster.
# The new bucket is a prefix of the old cluster's store. CONTROL=1 does not interrupt.
up
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) AS id" && AT=$(tm checkpoint 2>/dev/null) || exit 2
export AWS_ACCESS_KEY_ID=$(st "s['store']['access_key']") AWS_SECRET_ACCESS_KEY=$(st "s['store']['secret_key']")
export AWS_ENDPOINT=$(st "s['store']['endpoint']") AWS_ALLOW_HTTP=true AWS_REGION=us-east-1
COPY=$(st "s['store']['dir']")/copy
RESTORE=("$BIN" restore --dir "$DIR/c" --to "$AT" --into "$DIR/new" --port $((${PORT:-7400} + 50)) --store "s3://$(st "s['store']['bucket']")/copy")
if [ -z "${CONTROL:-}" ]; then
    tm store-faults --latency 300ms..300ms >/dev/null 2>&1
    "${RESTORE[@]}" >/dev/null 2>&1 & pid=$!
    until [ -d "$COPY/pages" ]; do kill -0 $pid || exit 2; sleep 0.01; done
    sleep 0.2; kill -9 $pid; wait 2>/dev/null; tm store-faults --clear >/dev/null 2>&1
    [ -e "$DIR/new/cluster.toml" ] && exit 2
fi
"${RESTORE[@]}" >/dev/null 2>"$DIR/err" || bad "run again, it says: $(tail -1 "$DIR/err")"
exit $FAILED
