#!/bin/bash
# Bug: W175
# State: mended
# docs/sql.md: "PostgreSQL's answer or a clear error". In the row store a temporary table has no system columns, so a subquery on it takes the outer table's.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" -c "CREATE TABLE booking AS SELECT generate_series(1, 4) AS id; CREATE TABLE lasting AS SELECT 1 AS id" || exit 2
temporary="CREATE TEMP TABLE work AS SELECT 1 AS id;"
same control "$temporary SELECT count(*) FROM booking WHERE ctid IN (SELECT ctid FROM lasting)"
same ctid "$temporary SELECT count(*) FROM booking WHERE ctid IN (SELECT ctid FROM work)"
same xmin "$temporary SELECT count(*) FROM booking WHERE xmin::text IN (SELECT xmin::text FROM work)"
exit $FAILED
