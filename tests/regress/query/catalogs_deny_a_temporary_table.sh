#!/bin/bash
# Bug: W128
# State: mended
# K9. Promised: PostgreSQL's answer or a clear error, never another answer (P34, P117).
# The usual tests for a temporary table say that there is none, and a READ ONLY transaction can truncate one.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; q "$OLTP" -c "CREATE TABLE lasting (id int)" || exit 2
MAKE="CREATE TEMP TABLE mine AS SELECT 1 AS id"
control t "$MAKE" "SELECT to_regclass('lasting') IS NOT NULL"
check t "$MAKE" "SELECT to_regclass('mine') IS NOT NULL"
check id "$MAKE" "SELECT column_name FROM information_schema.columns WHERE table_name = 'mine'"
check mine "$MAKE" "SELECT pg_typeof(mine) FROM mine"
for url in "$OLTP" "$OLAP"; do got=$(ask "$url" "$MAKE" "BEGIN READ ONLY" "TRUNCATE mine" "COMMIT" "SELECT count(*) FROM mine")
    [[ $got = *25006* ]] || { [ "$url" = "$OLAP" ] || exit 2; bad "TRUNCATE under READ ONLY: expected 25006, and $got rows are left"; }; done
exit $FAILED
