#!/bin/bash
# Bug: B200
# State: mended
# CI: no
# A cast to a domain fails on a row that a condition spares.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119
up
ask() { q "$1" -c "SET statement_timeout = '5s'; SET client_min_messages = error" -c "$2" 2>&1 | paste -sd' '; }
control() { [ "$(ask "$OLTP" "$1")" = "$(ask "$OLAP" "$1")" ] || { echo "the control differs: $1"; exit 2; }; }
check() { local a b; a=$(ask "$OLTP" "$1"); b=$(ask "$OLAP" "$1"); [ "$a" = "$b" ] || bad "$1: $b, where PostgreSQL has: $a"; }
q "$OLTP" -c "CREATE TABLE a AS SELECT i AS id, i % 3 AS g, ('v' || i)::varchar(10) AS v, i::numeric(10, 2) AS m FROM generate_series(1, 4) i;
    CREATE TABLE b AS SELECT * FROM a WHERE id > 2" || exit 2
q "$OLTP" -c "CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE VIEW w AS SELECT g, g::positive AS p, 6 / g AS s FROM a" || exit 2
control "SELECT sum(s) FILTER (WHERE g > 0) FROM w"
check "SELECT sum(p) FILTER (WHERE g > 0) FROM w"
check "SELECT count(*) FROM a WHERE CASE WHEN g > 0 THEN g::positive IN (SELECT g FROM b) END"
exit $FAILED
