#!/bin/bash
# Bug: B166
# State: mended
# CI: no
# B17 rest. B17's fix has a WHERE on the left side come before a lateral item. That fails if the condition has any subquery,
# even an uncorrelated one of one row, which PostgreSQL applies in the scan. So a row that is not asked for fails the query (P34).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; q "$OLTP" -c "CREATE TABLE event (id, body) AS VALUES (1, '7'::jsonb), (2, '[1, 2]'); CREATE TABLE wanted AS SELECT 2 AS id" || exit 2
ASK="SELECT count(*) FROM event, jsonb_array_elements(body) WHERE"
control 2 "$ASK id = 2"
check 2 "$ASK id = (SELECT max(id) FROM event)"
check 2 "$ASK id IN (SELECT id FROM wanted)"
exit $FAILED
