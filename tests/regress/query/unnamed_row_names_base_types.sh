#!/bin/bash
# Bug: W38
# State: mended
. "$(dirname "$0")/../lib.sh"
# More of W38. In binary, a record has the oid of each field's type. For a domain's value in a row with no named type, or a field
# of a domain over an array of a domain, that was not PostgreSQL's.
up
q "$OLTP" -c "CREATE DOMAIN email text; CREATE DOMAIN emails email[]; CREATE TYPE list AS (v emails);
    CREATE TABLE t AS SELECT 'a'::email AS e, ROW('{a}')::list AS l" || exit 2
sent() { q "$1" -c "COPY (SELECT $2 FROM t) TO STDOUT (FORMAT binary)" | od -An -v -tx1 -j25 | tr -d '\n'; }
for value in "ROW(e)" l; do
    expected=$(sent "$OLTP" "$value"); actual=$(sent "$OLAP" "$value")
    [ -n "$expected" ] || exit 2
    [ -z "$actual" ] || [ "$actual" = "$expected" ] || bad "$value is$actual, and PostgreSQL's is$expected"
done
exit $FAILED
