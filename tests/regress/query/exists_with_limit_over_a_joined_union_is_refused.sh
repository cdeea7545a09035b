#!/bin/bash
# Bug: B198
# State: mended
# CI: no
# No order matters to EXISTS, but its LIMIT 1 is refused where the row store cannot stand in.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2119
up
ask() { q "$1" -c "SET statement_timeout = '5s'; SET client_min_messages = error" -c "$2" 2>&1 | paste -sd' '; }
control() { [ "$(ask "$OLTP" "$1")" = "$(ask "$OLAP" "$1")" ] || { echo "the control differs: $1"; exit 2; }; }
check() { local a b; a=$(ask "$OLTP" "$1"); b=$(ask "$OLAP" "$1"); [ "$a" = "$b" ] || bad "$1: $b, where PostgreSQL has: $a"; }
q "$OLTP" -c "CREATE TABLE a AS SELECT i AS id, i % 3 AS g, ('v' || i)::varchar(10) AS v, i::numeric(10, 2) AS m FROM generate_series(1, 4) i;
    CREATE TABLE b AS SELECT * FROM a WHERE id > 2" || exit 2
q "$OLTP" -c "CREATE VIEW ab AS TABLE a UNION ALL TABLE b" || exit 2
made() { echo "CREATE TEMP TABLE t AS TABLE a; DELETE FROM t WHERE EXISTS (SELECT FROM ab JOIN b USING (id) WHERE id = t.id $1); SELECT count(*) FROM t"; }
control "$(made "")"
check "$(made "LIMIT 1")"
exit $FAILED
