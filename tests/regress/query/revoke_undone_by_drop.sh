#!/bin/bash
# State: mended
# Privileges at a past position: a revoked grant returns when the table is replaced, and a column
# that was dropped before the grant can be read.
. "$(dirname "$0")/../lib/base.sh"; up; role
q "$OLTP" -c "CREATE TABLE pay AS SELECT 1000 AS salary; GRANT SELECT ON pay TO u; CREATE TABLE client AS SELECT 'a' AS name, '4111' AS card"
at="SET tidemark.read_at = '$(q "$OLTP" -c 'SELECT pg_current_wal_lsn()')'"
q "$OLTP" -c "REVOKE SELECT ON pay FROM u" -c "CREATE TABLE new AS TABLE pay; DROP TABLE pay; ALTER TABLE new RENAME TO pay"
seen=$(q "$U_OLAP" -c "$at" -c "TABLE pay" 2>/dev/null) && bad "after REVOKE, u reads the salary $seen"
q "$OLTP" -c "ALTER TABLE client DROP COLUMN card" -c "GRANT SELECT ON client TO u"
seen=$(q "$U_OLAP" -c "$at" -c "SELECT card FROM client" 2>/dev/null) && bad "u reads the card $seen, which it never had a right to"
exit $FAILED
