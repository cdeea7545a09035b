#!/bin/bash
# Bug: L65
# State: mended
# L1 rest. The store stalls for a while, as it may, and then the safekeepers' disks are lost. Both pageservers have every commit on disk.
# `restore` goes back to the bucket all the same, and then they discard those commits. Right: the rows are kept. Control: the store is well.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
trial() {
    up; q "$OLTP" -c "CREATE TABLE t (n int)" && tm checkpoint >/dev/null 2>&1 && tm store-faults "$1" >/dev/null 2>&1 || exit 2
    q "$OLTP" -c "INSERT INTO t SELECT generate_series(1, 10000)" && [ "$(q "$OLAP" -c "SELECT count(*) FROM t")" = 10000 ] || exit 2
    timeout 8 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1
    # shellcheck disable=SC2010
    echo "pageserver-1 has $(ls "$DIR"/c/nodes/pageserver-1/layers | grep changes | tail -n 1)" >&2
    tm down --now 2>/dev/null; rm -r "$DIR"/c/nodes/safekeeper-*; tm restore >&2 || exit 2
    up; ask "SELECT count(*) FROM t"; finish
}
[ "$(trial --clear)" = 10000 ] || exit 2
got=$(trial --stall) || exit 2
[ "$got" = 10000 ] || bad "both pageservers' disks had 10000 rows, and $got are left"
exit $FAILED
