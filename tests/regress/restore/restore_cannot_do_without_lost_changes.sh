#!/bin/bash
# Bug: L66
# State: mended
# "An acknowledged commit is never lost". A stopped cluster has only its bucket, and that loses all its change layers.
# It has the log that they were made from. Right: a restore gives every row.
. "$(dirname "$0")/../lib.sh"
up; q "$OLTP" -c "CREATE TABLE t (n int)" && tm checkpoint >/dev/null 2>&1 || exit 2
q "$OLTP" -c "INSERT INTO t SELECT generate_series(1, 10000)" && tm checkpoint >/dev/null 2>&1 && tm down >/dev/null 2>&1 || exit 2
rm -r "$DIR/c/nodes" "$DIR"/c/bucket/pages/0/*/changes-* || exit 2
said=$(tm restore --accept-losses 2>&1) || { bad "$said"; exit 1; }
up; got=$(q "$OLTP" -c "SELECT count(*) FROM t" 2>&1)
[ "$got" = 10000 ] || bad "$got"
exit $FAILED
