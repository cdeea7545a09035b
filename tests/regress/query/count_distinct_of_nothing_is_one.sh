#!/bin/bash
# Bug: W5
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: PostgreSQL's answer. count(DISTINCT x) is answered from the planner's statistics, without running the query,
# wherever x can have only one value: after "x = constant" above a subquery, or for a constant column of a subquery or a view.
# The answer is then 1, also when there is no row, or the value is NULL.
. "$(dirname "$0")/../lib/compare.sh"; MUST_ANSWER=1; up
q "$OLTP" -c "CREATE TABLE t AS SELECT i id, i % 3 g FROM generate_series(1, 30) i" \
    -c "CREATE VIEW web AS SELECT id, 'web'::text AS channel, NULL::int AS store FROM t" || exit 2
control "SELECT count(DISTINCT g) FROM t WHERE g = 100;"
each <<'SQL'
SELECT count(DISTINCT store) FROM web;
SELECT count(DISTINCT channel) FROM web WHERE id > 1000;
SELECT count(DISTINCT g) FROM (SELECT * FROM t ORDER BY id DESC LIMIT 10) latest WHERE g = 100;
SELECT count(DISTINCT n) FROM (SELECT count(*) n FROM t GROUP BY g) s WHERE n = 100;
WITH wanted AS (SELECT 100 AS id) SELECT count(DISTINCT wanted.id) FROM wanted JOIN t USING (id);
SQL
exit $FAILED
