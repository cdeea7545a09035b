#!/bin/bash
# Bug: W38
# State: mended
. "$(dirname "$0")/../lib.sh"
# More of W38. In binary, a record has the oid of each field's type. It was not PostgreSQL's if two records of one
# column differ only in the domain of an array's elements, or for a literal with a collation. A refusal would do.
up
q "$OLTP" -c "CREATE DOMAIN pos int CHECK (VALUE > 0); CREATE TABLE t AS SELECT 1 AS n, '{1}'::pos[] AS ps" || exit 2
sent() { q "$1" -c "COPY (SELECT $2 FROM t) TO STDOUT (FORMAT binary)" | od -An -v -tx1 -j25 | tr -d '\n'; }
for value in "CASE WHEN n = 1 THEN ROW(ps) ELSE ROW(ARRAY[n]) END" "ROW('a' COLLATE \"C\")"; do
    expected=$(sent "$OLTP" "$value"); actual=$(sent "$OLAP" "$value")
    [ -n "$expected" ] || exit 2
    [ -z "$actual" ] || [ "$actual" = "$expected" ] || bad "$value is$actual, and PostgreSQL's is$expected"
done
exit $FAILED
