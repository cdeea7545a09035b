#!/bin/bash
# Bug: C21
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Promised: PostgreSQL's answer or a clear error, for "WITH, also recursive". PostgreSQL makes only as much of a recursion as is read,
# and its manual suggests a LIMIT in the outer query for one without an end. "The first free number" takes it a millisecond.
# The analytic endpoint never answers, and keeps a core busy: this script gives it 70 s.
. "$(dirname "$0")/../lib/compare.sh"; up
q "$OLTP" -c "CREATE TABLE used AS SELECT k FROM generate_series(1, 4) k" || exit 2
numbers="WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t)"
control "$numbers SELECT n FROM t WHERE n > 4 LIMIT 1;"
( LIMIT=70s same "$numbers SELECT EXISTS (SELECT FROM t WHERE n = 5);"; exit $FAILED ) & other=$!
LIMIT=70s same "$numbers SELECT n FROM t WHERE n NOT IN (SELECT k FROM used) LIMIT 1;"
wait $other || FAILED=1
exit $FAILED
