#!/bin/bash
# Bug: W8
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: PostgreSQL's answer, for "WITH, also recursive" (docs/sql.md). With UNION and three or more columns, two rows such as
# (1, 2, NULL) and (1, NULL, 2) have one hash. New rows that follow them in the batch are then taken for duplicates,
# and are lost with all that they would have led to.
. "$(dirname "$0")/../lib/compare.sh"; MUST_ANSWER=1; up
q "$OLTP" -c "CREATE TABLE edge (id int, l int, r int)" \
    -c "INSERT INTO edge VALUES (1, 2, NULL), (1, NULL, 2), (1, 3, 4), (2, NULL, NULL), (3, 5, NULL), (4, NULL, NULL), (5, NULL, NULL)" || exit 2
control "WITH RECURSIVE t AS (SELECT * FROM edge WHERE id = 1 UNION ALL SELECT e.* FROM edge e JOIN t ON e.id IN (t.l, t.r)) SELECT DISTINCT * FROM t ORDER BY 1, 2, 3;"
each <<'SQL'
WITH RECURSIVE t AS (SELECT * FROM edge WHERE id = 1 UNION SELECT e.* FROM edge e JOIN t ON e.id IN (t.l, t.r)) SELECT * FROM t ORDER BY 1, 2, 3;
WITH RECURSIVE t (k, a, b) AS (VALUES (0, 1, NULL::int), (0, NULL, 1), (0, 2, 2), (0, 3, 3) UNION SELECT * FROM t) SELECT count(*) FROM t;
SQL
exit $FAILED
