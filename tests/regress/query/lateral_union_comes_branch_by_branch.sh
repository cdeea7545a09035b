#!/bin/bash
# Bug: W141
# State: mended
# The rows of a lateral UNION ALL or VALUES are sorted by branch, and not kept with their outer row.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119
up
ask() { q "$1" -c "SET statement_timeout = '5s'; SET client_min_messages = error" -c "$2" 2>&1 | paste -sd' '; }
control() { [ "$(ask "$OLTP" "$1")" = "$(ask "$OLAP" "$1")" ] || { echo "the control differs: $1"; exit 2; }; }
check() { local a b; a=$(ask "$OLTP" "$1"); b=$(ask "$OLAP" "$1"); [ "$a" = "$b" ] || bad "$1: $b, where PostgreSQL has: $a"; }
q "$OLTP" -c "CREATE TABLE a AS SELECT i AS id, i % 3 AS g, ('v' || i)::varchar(10) AS v, i::numeric(10, 2) AS m FROM generate_series(1, 4) i;
    CREATE TABLE b AS SELECT * FROM a WHERE id > 2" || exit 2
control "SELECT id, x FROM a, LATERAL (SELECT v FROM b WHERE b.id = a.id UNION ALL SELECT 'none') s (x) ORDER BY 1, 2"
check "SELECT id FROM (SELECT * FROM a ORDER BY id) a, LATERAL (SELECT v FROM b WHERE b.id = a.id UNION ALL SELECT 'none') s"
check "CREATE TEMP TABLE t AS SELECT id, x FROM (SELECT * FROM a ORDER BY id) a, LATERAL (VALUES (g), (id)) s (x); SELECT array_agg(id) FROM t"
exit $FAILED
