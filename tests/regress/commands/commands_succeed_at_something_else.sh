#!/bin/bash
# Bug: B229
# State: mended
# CI: no
# A mistyped bucket must not become a local directory, nor an interrupted copy an empty cluster.
. "$(dirname "$0")/../lib.sh"
up --replicas 1 --primaries 1 --query-nodes 0; q "$OLTP" -c "CREATE TABLE t AS SELECT 7" && AT=$(tm checkpoint 2>/dev/null) || exit 2
! (cd "$DIR" && tm backup s3:/bucket/x) || bad "a backup to s3:/bucket/x has succeeded"
COPY=("$BIN" restore --dir "$DIR/c" --to "$AT" --into "$DIR/new" --port $((${PORT:-7400} + 50)))
also_stop() { "$BIN" down --now --dir "$DIR/new"; }
tm store-faults --latency 300ms >/dev/null 2>&1; "${COPY[@]}" &
until [ -d "$DIR/new/bucket" ]; do kill -0 $! || exit 2; sleep 0.01; done
kill -9 $!; wait; tm store-faults --clear >/dev/null 2>&1; [ ! -e "$DIR/new/cluster.toml" ] || exit 2
! "$BIN" up --detach --dir "$DIR/new" --port $((${PORT:-7400} + 50)) >/dev/null || { bad "up has made an empty cluster"; exit 1; }
"${COPY[@]}" && [ "$(q "$("$BIN" up --detach --dir "$DIR/new")" -c "TABLE t")" = 7 ] || bad "the copy cannot be made again"
exit $FAILED
