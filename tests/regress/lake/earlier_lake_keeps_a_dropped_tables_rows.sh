#!/bin/bash
# Bug: W137
# State: mended
# Needs: release 2422e60
# W137 rest. Promised: a query sees exactly the committed rows, also after an upgrade.
# $OLD (2422e60) gave an empty table the rows of a dropped one, whose OID and file number it took. The next release goes on from that cut.
# The control is a table beside it. COMPACT=1 has the table imaged first. Needs cc and PostgreSQL 15's headers.
. "$(dirname "$0")/../lib.sh"
[ -x "${OLD:-}" ] || { echo "set OLD to the program of 2422e60"; exit 2; }
cc -O2 -shared -fPIC -I/usr/include/postgresql/15/server -o "$DIR/oids.so" "$(dirname "$0")/../lib/oids.c" || exit 2
NEW=$BIN BIN=$OLD; up --set autovacuum=off --cut-interval 60s
q "$OLTP" -c "CREATE FUNCTION next_oid_is(oid) RETURNS void LANGUAGE c AS '$DIR/oids.so', 'skip_oids_until'; CREATE TABLE control (id int)" || exit 2
oid=$(q "$OLTP" -c "CREATE TABLE salary AS SELECT generate_series(1, 5000) AS id" -c "SELECT 'salary'::regclass::oid") || exit 2
q "$OLTP" -c "SELECT next_oid_is($oid)" >/dev/null && tm checkpoint >/dev/null 2>&1 || exit 2
q "$OLTP" -c "DROP TABLE salary" -c "VACUUM pg_class" -c CHECKPOINT -c "CREATE TABLE booking (id int)" || exit 2
[ "$(q "$OLTP" -c "SELECT 'booking'::regclass::oid")" = "$oid" ] && { tm checkpoint && tm down; } >/dev/null 2>&1 || exit 2
BIN=$NEW; up
[ "${COMPACT:-0}" = 0 ] || tm checkpoint --compact 2>&1 | tail -n 1
tm checkpoint >/dev/null 2>&1 && [ "$(q "$OLAP" -c "SELECT count(*) FROM control")" = 0 ] || exit 2
end=$((SECONDS + 15))
until got=$(q "$OLAP" -c "SELECT count(*) FROM booking"); [ "$got" = 0 ] || [ $SECONDS -ge $end ]; do sleep 0.5; done
[ "$got" = 0 ] || bad "the table is empty, and analysts count $got rows"
exit $FAILED
