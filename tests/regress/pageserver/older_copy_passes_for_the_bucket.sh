#!/bin/bash
# Bug: L3
# State: open
# "The bucket alone brings back the database, with all that was committed before a checkpoint." All disks are lost, and an older copy has taken
# the bucket's place. Right: `restore` does not give that up unasked. CONTROL=1 leaves the bucket alone.
. "$(dirname "$0")/../lib.sh"
commit() { q "$OLTP" -c "$1" && tm checkpoint >/dev/null 2>&1 && tm down --now 2>/dev/null || exit 2; }
up --replicas 1 --primaries 1 --query-nodes 0; commit "CREATE TABLE t (n int)"; cp -a "$DIR/c/bucket" "$DIR/older"
up; commit "INSERT INTO t VALUES (1)"; rm -r "$DIR/c/nodes"
[ -n "${CONTROL:-}" ] || { rm -r "$DIR/c/bucket" && mv "$DIR/older" "$DIR/c/bucket"; } || exit 2
tm restore >/dev/null 2>"$DIR/err" || { grep older "$DIR/err" && exit 0; exit 2; }
up; [ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 1 ] || bad "restore succeeded, and the row is gone"
exit $FAILED
