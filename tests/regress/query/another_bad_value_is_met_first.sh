#!/bin/bash
# Bug: B45
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# B45. Of two bad values, each endpoint reports another. That is why `make test-sql QUERIES=7322000..7370000` fails.
# PostgreSQL goes row by row, and the analytic endpoint column by column.
. "$(dirname "$0")/../lib/compare.sh"; up
# The row store may answer, with its notice.
export PGOPTIONS="-c client_min_messages=warning"
q "$OLTP" -c "CREATE TABLE t (id int, a numeric, b numeric); INSERT INTO t VALUES (1, 1, 'NaN'), (2, 1e20, 1)" || exit 2
for id in 1 2; do same "SELECT a::int, b::int FROM t WHERE id = $id"; done; [ $FAILED = 0 ] || exit 2
same 'SELECT a::int, b::int FROM t'
q "$OLTP" -c "UPDATE t SET id = id WHERE id = 1" || exit 2
echo "With the same rows in another order, PostgreSQL gives $(answer "$OLTP" 'SELECT a::int, b::int FROM t')"
# PostgreSQL computes an aggregate's constants whatever its filter, and the analytic endpoint gives rows.
same "SELECT sum(1 / 0) FILTER (WHERE false) FROM generate_series(1, 2) n"
same "SELECT sum(CASE WHEN n > 5 THEN 'NaN'::numeric::int END) FILTER (WHERE NULL) FROM generate_series(1, 2) n"
exit $FAILED
