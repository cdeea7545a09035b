#!/bin/bash
# Bug: B225
# State: mended
# CI: no
# crates/olap/query/LIMITS.md: the row store "gives the rows of an UPDATE, a DELETE, or an INSERT other than of several VALUES", and a query takes along
# its temporary tables "if each has at most 8 MB and no domain, collation, range or composite". These are refused all the same.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE FUNCTION pl(x int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN x; END'; CREATE TYPE status AS ENUM ('new')" || exit 2
answers() { local right got
    right=$(q "$OLTP" -c "$2") || exit 2
    got=$(q "$OLAP" -c "SET client_min_messages = error" -c "$2" 2>&1); [ "$got" = "$right" ] || bad "$1: $got"; }
T="CREATE TEMP TABLE t (n int, day date);"
answers control "$T INSERT INTO t SELECT pl(1), '2024-01-01'; SELECT pl(n), day FROM t"
[ $FAILED = 0 ] || exit 2
answers "one row of VALUES with a date" "$T INSERT INTO t VALUES (pl(1), '2024-01-01'); TABLE t"
answers "one row of VALUES with a null" "$T INSERT INTO t VALUES (pl(1), NULL); TABLE t"
answers "an array of an enum" "CREATE TEMP TABLE t AS SELECT 1 AS n, ARRAY['new'::status]; UPDATE t SET n = pl(2); TABLE t"
exit $FAILED
