#!/bin/bash
# Bug: W267
# State: mended
# Analysts get PostgreSQL's answer or a clear error (P34). PostgreSQL reads a literal in a PL/pgSQL function once for each session, under the zone of the first call.
# Analysts get it read anew at each call, with no PREPARE at all. Control: the zone stays.
. "$(dirname "$0")/../lib.sh"
up --pageserver-memory 2GB --query-memory 500MB
q "$OLTP" -c "CREATE TABLE event WITH (autovacuum_enabled = off) AS SELECT timestamptz '2024-01-01 00:00+00' + i * interval '1 hour' AS at FROM generate_series(-20, 20) i;
    CREATE FUNCTION this_year() RETURNS bigint STABLE LANGUAGE plpgsql AS \$\$BEGIN RETURN (SELECT count(*) FROM event WHERE at >= '2024-01-01'); END\$\$" || exit 2
ask() { q "$1" -v VERBOSITY=sqlstate -f - 2>&1 <<<"SET client_min_messages = error; SET TIME ZONE 'UTC'; SELECT this_year(); SET TIME ZONE '$2'; SELECT this_year()" | paste -sd ' '; }
[ "$(ask "$OLTP" UTC)" = "21 21" ] && [ "$(ask "$OLAP" UTC)" = "21 21" ] || exit 2
right=$(ask "$OLTP" Asia/Tokyo); got=$(ask "$OLAP" Asia/Tokyo)
[[ $got == "$right" || $got == "21 psql:<stdin>:1: ERROR:  0A000" ]] || bad "PostgreSQL [$right], analysts [$got]"
exit $FAILED
