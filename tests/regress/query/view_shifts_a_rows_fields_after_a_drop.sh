#!/bin/bash
# Bug: W148
# State: mended
# Promised: analysts get PostgreSQL's answer or a clear error (P5, P34).
# A view or a function that builds ROW(...)::type keeps a value for each field that the type had then. After one field is dropped and another added,
# the engine hands those values out by their places, so each later field has its neighbour's. The control reads before the change.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TYPE address AS (street text, state text, zip text);
    CREATE TABLE customer AS SELECT 'Main St' AS street, 'NY' AS state, '10001' AS zip;
    CREATE VIEW label AS SELECT ROW(street, state, zip)::address AS address FROM customer;
    CREATE FUNCTION depot(zip text) RETURNS json LANGUAGE sql RETURN to_json(ROW('Dock Rd', 'NJ', zip)::address)" || exit 2
compare() { local sql right ours
    for sql in "SELECT (address).zip FROM label" "SELECT to_json(address) FROM label" "SELECT depot('07114')"; do
        right=$(q "$OLTP" -c "$sql") || exit 2
        ours=$(q "$OLAP" -c "$sql") || continue
        [ "$ours" = "$right" ] || bad "$sql: PostgreSQL gives $right, and the analytic endpoint $ours"
    done; }
compare; [ $FAILED = 0 ] || exit 2
q "$OLTP" -c "ALTER TYPE address DROP ATTRIBUTE state, ADD ATTRIBUTE country text" || exit 2
compare
exit $FAILED
