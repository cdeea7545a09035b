#!/bin/bash
# Bug: W159
# State: mended
# W159. A temporary table shows a composite's dropped field as the one that was added under its name (P117).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
around() { q "$OLTP" -c "DROP TYPE IF EXISTS pair CASCADE; CREATE TYPE pair AS (a int, b int)" || exit 2
    answer "$1" "CREATE TEMP TABLE t AS SELECT ROW(1, 2)::pair AS p;
        \\! psql -Xq '$OLTP' -c '$2'
        TABLE t;" | tail -n 1; }
CHANGE="ALTER TYPE pair DROP ATTRIBUTE b, ADD ATTRIBUTE b int"
[[ $(around "$OLAP" "ANALYZE") == "(1,2)" && $(around "$OLTP" "$CHANGE") == "(1,)" ]] || exit 2
got=$(around "$OLAP" "$CHANGE"); [[ $got == "(1,)" || $got == *0A000 ]] || bad "expected (1,), got $got"
# Here the field was replaced before the table was made.
got=$(answer "$OLAP" "CREATE TEMP TABLE t AS SELECT ROW(1, 2)::pair AS p; TABLE t;" | tail -n 1); [ "$got" = "(1,2)" ] || bad "a later table has $got"
exit $FAILED
