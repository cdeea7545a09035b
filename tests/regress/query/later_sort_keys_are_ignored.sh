#!/bin/bash
# Bug: W4
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: PostgreSQL's answer or a clear error. After GROUP BY, the first column of the select list is taken to be unique,
# whatever it is. If the rows are already sorted by it, for a window or a LIMIT, later keys of an ORDER BY or a window are dropped.
# So rankings come in the wrong order, row_number() and LIMIT pick other rows, and PARTITION BY can fail with XX000.
. "$(dirname "$0")/../lib/compare.sh"; MUST_ANSWER=1; up
q "$OLTP" -c "CREATE TABLE t AS SELECT i id, i * 37 % 11 g FROM generate_series(1, 40) i" || exit 2
control "SELECT g, count(*), rank() OVER (ORDER BY count(*) DESC) FROM t GROUP BY g ORDER BY 2 DESC, g;"
each <<'SQL'
SELECT count(*), g, rank() OVER (ORDER BY count(*) DESC) FROM t GROUP BY g ORDER BY 1 DESC, g;
SELECT count(*), g, rank() OVER (ORDER BY count(*) DESC) FROM t GROUP BY g ORDER BY 1 DESC, g LIMIT 3;
SELECT * FROM (SELECT count(*) n, g FROM t GROUP BY g ORDER BY n LIMIT 100) top ORDER BY n, g;
SELECT g, rank() OVER (ORDER BY n), row_number() OVER (ORDER BY n, g) FROM (SELECT count(*) n, g FROM t GROUP BY g) s ORDER BY g + 0;
(SELECT count(*), g FROM t GROUP BY g ORDER BY 1 LIMIT 100) INTERSECT ALL SELECT 4, 1;
SQL
exit $FAILED
