#!/bin/bash
# Bug: U8
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Promised: an answer or a clear error. Several threads wait for the held side of a join. The one that computes
# it runs out of memory and unwinds, and nothing wakes the others. The query then stands, with no CPU in use, until it is cancelled.
. "$(dirname "$0")/../lib/compare.sh"; up --query-memory 500MB
q "$OLTP" -c "CREATE TABLE t AS SELECT n FROM generate_series(1, 2200000) n" || exit 2
tm checkpoint >/dev/null || exit 2
large="SELECT 1 k, length(replace(repeat('x', min(n) * 20000), 'x', repeat('y', 10000)) || max(n)) size FROM t"
sql="SELECT n % 7, count(*) FROM t JOIN ($large) l ON n = size GROUP BY 1"
for i in 1 2 3; do
    seen=$(LIMIT=20s answer "$OLAP" "$sql")
    [[ $seen == *53200* ]] || { bad "$sql: $(shown "$seen")"; break; }
done
exit $FAILED
