#!/bin/bash
# Bug: B63
# State: open
. "$(dirname "$0")/../lib.sh"
# B63. In binary, PostgreSQL sets an array's flag for nulls if it has room to mark some, even if it has none. We never do.
up
q "$OLTP" -c "CREATE TABLE t AS SELECT '{1,NULL}'::int[] AS a, '{1,NULL}'::int[] AS b; UPDATE t SET b[2] = 2" || exit 2
sent() { q "$1" -c "COPY (SELECT $2 FROM t) TO STDOUT (FORMAT binary)" | od -An -v -tx1 -j25 | tr -d '\n'; }
[ "$(sent "$OLTP" a)" = "$(sent "$OLAP" a)" ] || exit 2
for value in 'a[1:1]' b; do
    expected=$(sent "$OLTP" "$value"); actual=$(sent "$OLAP" "$value")
    [ -n "$expected" ] || exit 2
    [ "$actual" = "$expected" ] || bad "$value is$actual, and PostgreSQL's is$expected"
done
exit $FAILED
