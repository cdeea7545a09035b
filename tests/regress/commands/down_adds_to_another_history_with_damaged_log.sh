#!/bin/bash
# Bug: L22
# State: mended
# The store comes up on another history's bucket, whose runs of log are damaged. `down` must add nothing to it.
. "$(dirname "$0")/../lib.sh"
commit() { q "$OLTP" -c "$1" && tm checkpoint >/dev/null 2>&1 || exit 2; }
up --replicas 1 --primaries 1 --query-nodes 0
commit "CREATE TABLE t (a int)"; tm down 2>/dev/null && cp -a "$DIR/c" "$DIR/old" || exit 2
up; commit "INSERT INTO t VALUES (1)"; tm down --now 2>/dev/null
mv "$DIR/c/bucket" "$DIR/other" && rm -r "$DIR/c" && mv "$DIR/old" "$DIR/c" && truncate -s -1 "$DIR"/other/log/*.zst || exit 2
up; commit "INSERT INTO t SELECT generate_series(1, 20000)"; q "$OLTP" -c "INSERT INTO t VALUES (2)" || exit 2
tm node stop store-1 2>/dev/null; rm -r "$DIR/c/bucket"; cp -a "$DIR/other" "$DIR/c/bucket"; tm node start store-1 2>/dev/null || exit 2
tm down 2>&1 | tee /dev/stderr | grep -q "another history" || bad "down does not find the other history"
diff -r "$DIR"/{other,c/bucket}/log || bad "down has added to the other history's log"
exit $FAILED
