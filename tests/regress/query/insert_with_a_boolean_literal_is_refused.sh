#!/bin/bash
# Bug: B199
# State: mended
# CI: no
# An INSERT whose query needs the row store is refused if it has 't'::boolean.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119
up
ask() { q "$1" -c "SET statement_timeout = '5s'; SET client_min_messages = error" -c "$2" 2>&1 | paste -sd' '; }
control() { [ "$(ask "$OLTP" "$1")" = "$(ask "$OLAP" "$1")" ] || { echo "the control differs: $1"; exit 2; }; }
check() { local a b; a=$(ask "$OLTP" "$1"); b=$(ask "$OLAP" "$1"); [ "$a" = "$b" ] || bad "$1: $b, where PostgreSQL has: $a"; }
q "$OLTP" -c "CREATE TABLE a AS SELECT i AS id, i % 3 AS g, ('v' || i)::varchar(10) AS v, i::numeric(10, 2) AS m FROM generate_series(1, 4) i;
    CREATE TABLE b AS SELECT * FROM a WHERE id > 2" || exit 2
q "$OLTP" -c "CREATE FUNCTION same(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END'" || exit 2
made() { echo "CREATE TEMP TABLE t (n int, x bool); INSERT INTO t SELECT same(1), $1; TABLE t"; }
control "$(made true)"
check "$(made "'t'::boolean")"
exit $FAILED
