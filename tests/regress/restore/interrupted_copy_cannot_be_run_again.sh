#!/usr/bin/env bash
# Bug: B12
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Promised: "A restore that is interrupted can be run again", as can any command.
# `restore --to ... --store s3://...` writes the object "genesis" among the first, and refuses a bucket that has it. So after
# Ctrl-C, or one failed request, the same command is refused for good, and the operator must delete objects by hand.
up
q "$OLTP" -c "CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) n" && position=$(tm checkpoint 2>/dev/null) || exit 2
export AWS_ALLOW_HTTP=true AWS_REGION=us-east-1 AWS_ENDPOINT=$(st "s['store']['endpoint']") \
    AWS_ACCESS_KEY_ID=$(st "s['store']['access_key']") AWS_SECRET_ACCESS_KEY=$(st "s['store']['secret_key']")
RESTORE=(restore --to "$position" --into "$DIR/copy" --store s3://tidemark/copy --port $((${PORT:-7400} + 50)) --dir "$DIR/c")
tm store-faults --latency 500ms
"$BIN" "${RESTORE[@]}" >/dev/null 2>&1 & restore=$!
until [ -d "$DIR/c/bucket/copy" ]; do kill -0 $restore || exit 2; sleep 0.02; done
sleep 0.6; kill $restore; wait $restore && exit 2
tm store-faults --clear
"$BIN" "${RESTORE[@]}" 2>"$DIR/err" || bad "the second run: $(tail -n 1 "$DIR/err")"
exit $FAILED
