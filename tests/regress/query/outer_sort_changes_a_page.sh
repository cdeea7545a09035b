#!/bin/bash
# Bug: W2
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: PostgreSQL's answer, with "ORDER BY, LIMIT and OFFSET, also of a subquery" (docs/sql.md).
# A sort or a window over a subquery that has OFFSET is moved into that subquery. With LIMIT the page loses OFFSET of its rows,
# so that page 2 is empty. Without LIMIT, other rows are skipped than those that were named.
. "$(dirname "$0")/../lib/compare.sh"; MUST_ANSWER=1; up
q "$OLTP" -c "CREATE TABLE t AS SELECT i id, i % 3 g FROM generate_series(1, 30) i" || exit 2
control "SELECT * FROM (SELECT * FROM t ORDER BY id LIMIT 5) page ORDER BY id, g;"
each <<'SQL'
SELECT * FROM (SELECT * FROM t ORDER BY id LIMIT 5 OFFSET 5) page ORDER BY id, g;
SELECT * FROM (SELECT * FROM t ORDER BY id LIMIT 5 OFFSET 2) page ORDER BY id, g;
SELECT id, row_number() OVER (ORDER BY id, g) FROM (SELECT * FROM t ORDER BY id LIMIT 5 OFFSET 2) page ORDER BY 1;
SELECT id FROM (SELECT id FROM t ORDER BY id DESC OFFSET 27) oldest ORDER BY id;
WITH oldest AS (SELECT * FROM t ORDER BY id DESC OFFSET 25) SELECT id, count(*) OVER (PARTITION BY g) FROM oldest ORDER BY id;
(SELECT id FROM t ORDER BY id DESC OFFSET 27) UNION ALL SELECT 0 ORDER BY 1;
SQL
exit $FAILED
