#!/bin/bash
# Bug: W6
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: PostgreSQL's answer. The result of a running or moving min, max or count is taken to be sorted already, so an
# ORDER BY on it is left out. NULLs come at the wrong end, a moving minimum or maximum comes in reverse, and LIMIT keeps the wrong rows.
. "$(dirname "$0")/../lib/compare.sh"; MUST_ANSWER=1; up
q "$OLTP" -c "CREATE TABLE t (id int, v int)" -c "INSERT INTO t VALUES (1, NULL), (2, 5), (3, 3), (4, NULL), (5, 9), (6, 1)" || exit 2
control "SELECT sum(v) OVER (ORDER BY id) m FROM t ORDER BY m;"
each <<'SQL'
SELECT max(v) OVER (ORDER BY id) m FROM t ORDER BY m LIMIT 1;
SELECT min(v) OVER (ORDER BY id) m FROM t ORDER BY m DESC NULLS LAST;
SELECT max(id) OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) m FROM t ORDER BY m;
SELECT max(v) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) m FROM t ORDER BY m DESC;
SELECT max(id) OVER (ORDER BY id DESC ROWS 2 PRECEDING) m FROM t ORDER BY m;
SELECT count(v) OVER (ORDER BY v ROWS 1 PRECEDING) m FROM t ORDER BY m;
SQL
exit $FAILED
