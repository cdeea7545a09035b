#!/bin/bash
# Bug: L22
# State: mended
# The store comes up on another history's bucket. The two differ in one commit, and their last runs of log, which have none, are
# the same bytes. `down` must add nothing to it.
. "$(dirname "$0")/../lib.sh"
run() { q "$OLTP" -c "$1" >/dev/null && tm checkpoint >/dev/null 2>&1 || exit 2; }
history() { up; run "INSERT INTO t VALUES ($1)"; for _ in {1..10}; do run "SELECT pg_logical_emit_message(false, 'a', 'a')"; done; }
up --replicas 1 --primaries 1 --query-nodes 0
run "CREATE TABLE t (a int)"; tm down 2>/dev/null && cp -a "$DIR/c" "$DIR/old" || exit 2
history 1; tm down --now 2>/dev/null
mv "$DIR/c/bucket" "$DIR/other" && rm -r "$DIR/c" && mv "$DIR/old" "$DIR/c" || exit 2
history 2; q "$OLTP" -c "INSERT INTO t SELECT generate_series(3, 100)" && tm node stop pageserver-1 2>/dev/null || exit 2
tm node stop store-1 2>/dev/null; rm -r "$DIR/c/bucket"; cp -a "$DIR/other" "$DIR/c/bucket"; tm node start store-1 2>/dev/null || exit 2
tm down 2>&1 | tee /dev/stderr | grep -q "another history" || bad "down does not find the other history"
diff -r "$DIR"/{other,c/bucket}/log || bad "down has added to the other history's log"
exit $FAILED
