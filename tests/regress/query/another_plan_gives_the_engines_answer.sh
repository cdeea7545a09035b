#!/bin/bash
# Bug: K13
# State: mended
# CI: no
# K13 and B45. The engine's last digits, and its choice among bad values, must be PostgreSQL's under some plan.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
q "$OLTP" -c "CREATE TABLE t (id int PRIMARY KEY, x float8, a numeric, b numeric); INSERT INTO t VALUES (3, 0.1, 1, 'NaN'), (2, 0.2, 1e20, 1), (1, 0.3, 1, 1)" || exit 2
for sql in "SELECT sum(x) FROM t WHERE id > 0;" "SELECT a::int, b::int FROM t WHERE id > 0;"; do
    by_pages=$(answer "$OLTP" "SET enable_indexscan = off; $sql") by_index=$(answer "$OLTP" "SET enable_seqscan = off; SET enable_bitmapscan = off; $sql")
    own=$(answer "$OLAP" "SET tidemark.fallback = off; $sql")
    echo "$sql by pages: $(shown "$by_pages") by the index: $(shown "$by_index") the engine: $(shown "$own")"
    [ "$by_pages" != "$by_index" ] || bad "PostgreSQL's plans agree"
    [[ $own == "$by_pages" || $own == "$by_index" ]] || bad "no plan gives the engine's answer"
done
exit $FAILED
