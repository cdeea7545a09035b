#!/bin/bash
# Bug: W7
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: PostgreSQL's answer. Under a LIMIT, the input of a window over a window is cut off too early if both look ahead:
# the longer look-ahead is allowed for, not the two together. The last rows get other values than they have without the LIMIT.
. "$(dirname "$0")/../lib/compare.sh"; MUST_ANSWER=1; up
q "$OLTP" -c "CREATE TABLE t AS SELECT i id, i * 10 v FROM generate_series(1, 30) i" || exit 2
smoothed="SELECT id, round(avg(m) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING), 2) FROM (SELECT id, avg(v) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) m FROM t) s ORDER BY id"
control "$smoothed;"
same "$smoothed LIMIT 3;"
same "SELECT id, sum(m) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND 2 FOLLOWING) FROM (SELECT id, sum(v) OVER (ORDER BY id ROWS BETWEEN CURRENT ROW AND 2 FOLLOWING) m FROM t) s ORDER BY id LIMIT 2;"
exit $FAILED
