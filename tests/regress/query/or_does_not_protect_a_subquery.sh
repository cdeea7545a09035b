#!/bin/bash
# Bug: B166
# State: mended
# CI: no
# B17 rest. docs/sql.md: "On the analytic endpoint, CASE, COALESCE, FILTER, AND and OR do protect what comes later in them" (P177).
# OR does not protect a subquery, so the query fails where PostgreSQL answers.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; q "$OLTP" -c "CREATE TABLE lane (id, seats) AS VALUES (1, 0), (2, 2); CREATE TABLE booking AS SELECT 2 AS lane" || exit 2
LOAD="(SELECT count(*) / seats FROM booking WHERE lane = id)"
control 2 "SELECT count(*) FROM lane WHERE CASE WHEN seats = 0 THEN true ELSE $LOAD < 1 END"
check 2 "SELECT count(*) FROM lane WHERE seats = 0 OR $LOAD < 1"
check 2 "SELECT count(*) FROM lane WHERE seats = 0 OR EXISTS (SELECT FROM booking WHERE lane = 4 / seats)"
check 2 "SELECT count(*) FROM lane WHERE id < 5 OR seats IN (SELECT 4 / seats FROM lane)"
check "f t" "SELECT seats <> 0 AND $LOAD < 1 FROM lane ORDER BY id"
exit $FAILED
