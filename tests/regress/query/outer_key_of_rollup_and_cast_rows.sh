#!/bin/bash
# Bug: W81
# State: mended
# W81. Promised: PostgreSQL's answer, or 0A000. An outer column that is a key of ROLLUP becomes NULL, where PostgreSQL keeps it,
# and IN compares rows that are cast to a composite as whole values, where PostgreSQL goes field by field.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../lib/compare.sh"
up
q "$OLTP" <<'SQL' || exit 2
CREATE TYPE pair AS (a int, b int);
CREATE TABLE t (id int, x int); INSERT INTO t VALUES (1, NULL), (2, 1);
CREATE TABLE sale (shop int, n int); INSERT INTO sale VALUES (1, 10), (1, 20), (2, 5);
SQL
control "SELECT id, l.* FROM t, LATERAL (SELECT s.shop, sum(n) FROM sale s WHERE s.shop = t.id GROUP BY ROLLUP (s.shop)) l ORDER BY 1, 2;"
control "SELECT id FROM t WHERE (id, x) NOT IN ((1, 3)) ORDER BY 1;"
each <<'SQL'
SELECT id, (SELECT t.x FROM t u GROUP BY ROLLUP (t.x) ORDER BY 1 NULLS FIRST LIMIT 1) FROM t ORDER BY 1;
SELECT id FROM t WHERE (id, x)::pair NOT IN ((1, 3)::pair) ORDER BY 1;
SQL
exit $FAILED
