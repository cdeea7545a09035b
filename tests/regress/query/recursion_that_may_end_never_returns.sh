#!/bin/bash
# Bug: C21
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Promised: PostgreSQL's answer or a clear error. These recursions have a condition or a UNION that might end them, and does not.
# PostgreSQL stops at the LIMIT. The analytic endpoint reads them whole, beside a large table or under a computed LIMIT, until it is cancelled.
. "$(dirname "$0")/../lib/compare.sh"; up
q "$OLTP" -c "CREATE TABLE used AS SELECT k FROM generate_series(1, 150000) k WHERE k <> 5" -c "ANALYZE used" || exit 2
numbers() { echo "SET work_mem = '64MB'; WITH RECURSIVE t (n) AS (SELECT 1 $1 SELECT n + 1 FROM t ${2:-})"; }
control "$(numbers 'UNION ALL') SELECT n FROM t WHERE n NOT IN (SELECT k FROM used) LIMIT 1;"
LIMIT=10s same "$(numbers 'UNION ALL' 'WHERE n > 0') SELECT n FROM t WHERE n NOT IN (SELECT k FROM used) LIMIT 1;"
LIMIT=10s same "$(numbers UNION) SELECT n FROM t LIMIT (SELECT 3);"
exit $FAILED
