#!/bin/bash
# Bug: B45
# State: open
# B45. With the fallback off, the engine reports another of two bad values than PostgreSQL does for the same plain scan.
# The control has one bad value at a time.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
# shellcheck disable=SC2119
up
q "$OLTP" -c "CREATE TABLE t (id int, a numeric, b numeric); INSERT INTO t VALUES (1, 1, 'NaN'), (2, 1e20, 1)" || exit 2
engines() { answer "$OLAP" "SET tidemark.max_wait = '30s'; SET tidemark.fallback = off; $1"; }
sql="SELECT a::int, b::int FROM t"
[ "$(engines "$sql WHERE id = 1")" = "ERROR:  0A000" ] && [ "$(engines "$sql WHERE id = 2")" = "ERROR:  22003" ] || exit 2
[ "$(answer "$OLTP" "$sql")" = "ERROR:  0A000" ] || exit 2
got=$(engines "$sql")
[ "$got" = "ERROR:  0A000" ] || bad "PostgreSQL gives 0A000, and the engine $got"
exit $FAILED
