#!/bin/bash
# Bug: L53
# State: mended
# B136. docs/restore.md: "After a clean `tidemark down`, the bucket has everything", and its own recipe is `down && mv ...`.
# With the store stalled, `down` exits 0 although the last commits are not in the bucket. A script that then gives up the disks loses them.
# Right: a status other than 0, or all rows. Control: the store is well.
. "$(dirname "$0")/../lib.sh"
trial() {
    up; q "$OLTP" -c "CREATE TABLE t (n int)" && tm checkpoint >/dev/null 2>&1 || exit 2
    tm store-faults "$1" >/dev/null 2>&1 && seq 100 | sed 's/.*/INSERT INTO t VALUES (&);/' | q "$OLTP" || exit 2
    tm down >&2 || { echo refused; return; }
    rm -r "$DIR/c/nodes"; tm restore >/dev/null 2>&1; up
    q "$OLTP" -c "SELECT count(*) FROM t"; tm down --now 2>/dev/null; rm -r "$DIR/c"
}
[ "$(trial --clear)" = 100 ] || exit 2
got=$(trial --stall) || exit 2
[[ $got = 100 || $got = refused ]] || bad "down exited 0, and the bucket has $got of 100 acknowledged rows"
exit $FAILED
