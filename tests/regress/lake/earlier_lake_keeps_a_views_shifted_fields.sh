#!/bin/bash
# Bug: W148
# State: mended
# Needs: release d792f16
# W148 rest. Promised: analysts get PostgreSQL's answer or a clear error, also after an upgrade (P5, P34, P213).
# $OLD (d792f16) stored a view's ROW(...)::type with its fields shifted after a dropped one. The next release goes on from that cut's catalog.
# The control is the same view, made after the upgrade.
. "$(dirname "$0")/../lib.sh"
[ -x "${OLD:-}" ] || { echo "set OLD to the program of d792f16"; exit 2; }
NEW=$BIN BIN=$OLD; up
q "$OLTP" -c "CREATE TYPE address AS (street text, state text, zip text); CREATE TABLE customer AS SELECT 'Main St' AS street, 'NY' AS state, '10001' AS zip;
    CREATE VIEW label AS SELECT ROW(street, state, zip)::address AS address FROM customer" \
    -c "ALTER TYPE address DROP ATTRIBUTE state, ADD ATTRIBUTE country text" && tm checkpoint >/dev/null 2>&1 || exit 2
THEN=$(st "s['columnar_lsn']"); tm down >/dev/null 2>&1 || exit 2
BIN=$NEW; up
q "$OLTP" -c "CREATE VIEW control AS SELECT ROW(street, zip, NULL)::address AS address FROM customer" &&
    [ "$(q "$OLAP" -c "SELECT (address).zip FROM control")" = 10001 ] || exit 2
check() { for at in latest "$THEN"; do got=$(q "$OLAP" -c "SET tidemark.read_at = '$at'" -c "SELECT (address).zip FROM label" 2>&1)
    [ "$got" = 10001 ] || bad "$1, at $at: expected 10001, got $got"; done; }
check "after the upgrade"
{ tm checkpoint && tm node stop query-1 && tm node start query-1; } >/dev/null 2>&1 || exit 2
until q "$OLAP" -c "TABLE customer" >/dev/null 2>&1; do [ $SECONDS -lt 90 ] && sleep 0.2 || exit 2; done
check "from the next cut"
exit $FAILED
