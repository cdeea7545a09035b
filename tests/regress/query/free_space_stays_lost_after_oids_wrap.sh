#!/bin/bash
# Bug: B228
# State: mended
# CI: no
# Promised (the primary's LIMITS.md): after a failover, each vacuum of a table finds the free space in another 256 MB of it.
# The shim takes a table for inherited only if its file's number is below the boot's next OID. Once the OIDs have wrapped around,
# tables with greater numbers are passed over, and grow though they are mostly empty. Control: the OIDs have not wrapped.
# Needs cc and PostgreSQL's headers.
. "$(dirname "$0")/../lib.sh"
up
headers=$(q "$OLTP" -c "SELECT setting FROM pg_config WHERE name = 'INCLUDEDIR-SERVER'")
cc -O2 -shared -fPIC -I"$headers" -o "$DIR/oids.so" "$HERE/lib/oids.c" || exit 2
q "$OLTP" -c "CREATE FUNCTION next_oid_is(oid) RETURNS void LANGUAGE c AS '$DIR/oids.so', '${HOW:-skip}_oids_until'" -c "SELECT next_oid_is(3000000000)" >/dev/null || exit 2

# Takes a table's name, and where the counter goes before the handover. Prints by how many pages the table grows.
trial() {
    q "$OLTP" -c "CREATE TABLE $1 AS SELECT generate_series(1, 500000) id" -c "DELETE FROM $1 WHERE id % 10 > 0" -c "VACUUM $1" -c "SELECT next_oid_is($2)" >/dev/null || exit 2
    tm handover >/dev/null 2>&1 || exit 2
    before=$(q "$OLTP" -c "VACUUM $1" -c "VACUUM $1" -c "SELECT pg_relation_size('$1')") || exit 2
    q "$OLTP" -c "INSERT INTO $1 SELECT generate_series(1, 400000)" -c "SELECT (pg_relation_size('$1') - $before) / 8192"
}
grown=$(trial control 3100000000) && [ "$grown" = 0 ] || { echo "the control grew by $grown pages"; exit 2; }
grown=$(trial booking 20000) || exit 2
[ "$grown" = 0 ] || bad "after two vacuums, a table with room for all the new rows grew by $grown pages"
exit $FAILED
