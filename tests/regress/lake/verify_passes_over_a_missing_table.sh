#!/bin/bash
# Bug: W22
# State: mended
. "$(dirname "$0")/../lib.sh"
# docs/limits.md: verify fails "for a difference or for something that it should have compared and could not", and its source
# says that a table "that the other side lacks is found". But the analytic endpoint turns "relation does not exist" into 0A000
# whenever PostgreSQL knows the relation, and verify takes every 0A000 for a stated limit. So a permanent table that the
# columnar catalog has lost is "left out", and verify says that the views agree. Here a schema's name hides the table from it.
up
q "$OLTP" -c "CREATE SCHEMA s; CREATE TABLE s.booking AS SELECT generate_series(1, 1000) AS id; CREATE TABLE other AS SELECT 1 AS id" || exit 2
tm verify 2>&1 | grep -q "1001 rows in 2 tables" || { echo "the control failed"; exit 2; }
is_refused_with "pg_temp_999" q "$OLTP" -c "SET allow_system_table_mods = on" -c "ALTER SCHEMA s RENAME TO pg_temp_999" && exit 0
rows=$(q "$OLTP" -c "SELECT count(*) FROM pg_temp_999.booking" 2>&1); columnar=$(q "$OLAP" -c "SELECT count(*) FROM pg_temp_999.booking" 2>&1)
echo "row store: $rows"; echo "columnar:  $columnar"
if tm verify >"$DIR/verify" 2>&1 && [ "$rows" != "$columnar" ] && grep -q "does not exist" "$DIR/verify"; then
    bad "verify exits 0 although the columnar side lacks a table:"
fi
cat "$DIR/verify"
exit $FAILED
