#!/bin/bash
# Bug: B245
# State: open
# docs/sql.md: what the endpoint lacks fails with 0A000, and 25006 is for "a write to a lasting table". These write no lasting table.
# Pools and drivers take 25006 for a sign that they have reached a standby.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
same control "SELECT 1 AS a INTO TEMP w; SELECT count(*) FROM w"
same "INTO with UNION" "SELECT 1 AS a INTO TEMP w UNION ALL SELECT 2; SELECT count(*) FROM w"
same "AS EXECUTE" "PREPARE s AS SELECT 1; CREATE TEMP TABLE w AS EXECUTE s; SELECT count(*) FROM w"
same "pg_temp first in the path" "SET search_path = pg_temp, public; CREATE TABLE w AS SELECT 1; SELECT count(*) FROM w"
code() { q "$1" -v VERBOSITY=sqlstate -c "INSERT INTO missing VALUES (1)" 2>&1; }
[ "$(code "$OLAP")" = "$(code "$OLTP")" ] || bad "a table that does not exist: PostgreSQL [$(code "$OLTP")], analysts [$(code "$OLAP")]"
exit $FAILED
