#!/bin/bash
# Bug: S21
# State: mended
# Promised: in the past "the schema that counts is the one that the table is in now", in the row store too (P114, P191).
# Happens: a table is moved to a closed schema, which then takes the old schema's name. The engine denies it at an earlier position, and the row store reads it.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" <<'SQL' || exit 2
CREATE SCHEMA app; CREATE TABLE app.t AS SELECT 7 x; GRANT USAGE ON SCHEMA app TO u; GRANT SELECT ON app.t TO u;
CREATE FUNCTION once() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN NEXT 1; END';
SQL
THEN=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()")
past() { q "$U_OLAP" -c "SET client_min_messages = error" -c "SET tidemark.read_at = '$THEN'" -c "SELECT x FROM once(), app.t" 2>&1; }
[ "$(past)" = 7 ] || exit 2
q "$OLTP" -c "CREATE SCHEMA fresh; ALTER TABLE app.t SET SCHEMA fresh; DROP SCHEMA app" || exit 2
[ "$(past)" != 7 ] || { echo "control: it is read before the renaming too"; exit 2; }
q "$OLTP" -c "ALTER SCHEMA fresh RENAME TO app" || exit 2
q "$U_OLTP" -c "SELECT x FROM app.t" 2>/dev/null && exit 2
[ "$(past)" != 7 ] || bad "app.t gave 7 at $THEN; expected 42501 or 0A000"
exit $FAILED
