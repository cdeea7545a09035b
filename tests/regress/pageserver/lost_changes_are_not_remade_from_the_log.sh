#!/bin/bash
# Bug: L66
# State: mended
# L4 rest. "An acknowledged commit is never lost". A change layer is lost, and no replica has it any more. The bucket has all the log
# that it was made from, and the layers before it, but its rows stay unreadable, and `restore` does not help.
# Right: the rows are read, at the latest after a restore. Control: nothing is lost.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
trial() {
    up; q "$OLTP" -c "CREATE TABLE t (n int)" && tm checkpoint >/dev/null 2>&1 || exit 2
    q "$OLTP" -c "INSERT INTO t SELECT generate_series(1, 10000)" && tm checkpoint >/dev/null 2>&1 || exit 2
    crash pageserver-1 pageserver-2 primary-1 primary-2; rm -r "$DIR"/c/nodes/pageserver-[12]
    "$1" "$(ls -S "$DIR"/c/bucket/pages/0/*/changes-* | sed -n 1p)"; start pageserver-1 pageserver-2 primary-1 primary-2
    ask_within 30 "SELECT count(*) FROM t" || {
        { problems; tm down; rm -r "$DIR/c/nodes"; tm restore && timeout 60 "$BIN" up --detach --dir "$DIR/c"; } >&2; ask "SELECT count(*) FROM t"; }
    finish
}
[ "$(trial true)" = 10000 ] || exit 2
got=$(trial rm) || exit 2
[ "$got" = 10000 ] || bad "the table cannot be read, although all its log is in the bucket and on the safekeepers"
exit $FAILED
