#!/bin/bash
# Bug: W3
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: PostgreSQL's answer. With ORDER BY ... LIMIT over UNION ALL, ROLLUP or partitions, where a sort key is constant in each
# branch (a label, GROUPING(), tableoid), the branches share one cut-off that leaves that key out. Whichever runs first
# makes the others drop their rows, so the answer is wrong in some runs and right in others.
. "$(dirname "$0")/../lib/compare.sh"; MUST_ANSWER=1; up
q "$OLTP" -c "CREATE TABLE a AS SELECT 1000 + i id, i % 10 v FROM generate_series(1, 50000) i" \
    -c "CREATE TABLE b AS SELECT i id, i % 10 v FROM generate_series(1, 10) i" || exit 2
control "SELECT 'a', id FROM a WHERE id < 1005 UNION ALL SELECT 'b', id FROM b ORDER BY 1, 2;"
TIMES=30 each <<'SQL'
SELECT 'a' AS source, id FROM a UNION ALL SELECT 'b', id FROM b ORDER BY 1, 2 LIMIT 3;
SELECT 1 AS priority, id, count(*) FROM a GROUP BY id UNION ALL SELECT 2, id, count(*) FROM b GROUP BY id ORDER BY 1, 2 LIMIT 3;
SELECT grouping(v, id), v, id, sum(id) FROM a GROUP BY ROLLUP (v, id) ORDER BY 1, 4 DESC LIMIT 3;
SQL
exit $FAILED
