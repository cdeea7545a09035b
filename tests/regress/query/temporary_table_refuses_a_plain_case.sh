#!/bin/bash
# Bug: B197
# State: mended
# CI: no
# CREATE TEMP TABLE AS refuses a CASE whose condition no constant can settle.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119
up
ask() { q "$1" -c "SET statement_timeout = '5s'; SET client_min_messages = error" -c "$2" 2>&1 | paste -sd' '; }
control() { [ "$(ask "$OLTP" "$1")" = "$(ask "$OLAP" "$1")" ] || { echo "the control differs: $1"; exit 2; }; }
check() { local a b; a=$(ask "$OLTP" "$1"); b=$(ask "$OLAP" "$1"); [ "$a" = "$b" ] || bad "$1: $b, where PostgreSQL has: $a"; }
q "$OLTP" -c "CREATE TABLE a AS SELECT i AS id, i % 3 AS g, ('v' || i)::varchar(10) AS v, i::numeric(10, 2) AS m FROM generate_series(1, 4) i;
    CREATE TABLE b AS SELECT * FROM a WHERE id > 2" || exit 2
made() { echo "CREATE TEMP TABLE t AS SELECT $1 AS x FROM a; SELECT x FROM t ORDER BY 1"; }
control "$(made "CASE WHEN g > 0 THEN m ELSE 0 END")"
check "$(made "CASE WHEN coalesce(g, 0) > 0 THEN m ELSE 0 END")"
check "$(made "CASE WHEN coalesce(v, '') = '' THEN 'none' ELSE v END")"
check "$(made "CASE WHEN id IN (SELECT id FROM b) THEN v END")"
exit $FAILED
