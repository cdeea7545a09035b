#!/bin/bash
# Bug: W135
# State: mended
# W135. In binary, a NaN loses its sign in a composite that the row store cannot send (P175).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
q "$OLTP" -c "CREATE TYPE reading AS (x float8);
    CREATE TABLE t AS SELECT point(x, 1) AS p, ARRAY[point(x, 1)] AS ps, ROW(x)::reading AS r, point(1, 2) AS plain FROM (SELECT -'NaN'::float8 AS x) one" || exit 2
sent() { q -v VERBOSITY=sqlstate "$1" -c "COPY (SELECT $2) TO STDOUT (FORMAT binary)" 2>"$DIR/error" | od -An -v -tx1 | tr -d ' \n'; }
for column in r p ps; do
    list="$column FROM t WHERE pg_backend_pid() <> 0"
    [ "$(sent "$OLTP" "$list")" = "$(sent "$OLAP" "$list")" ] || grep -q 0A000 "$DIR/error" || bad "$list differs"
done
exit $FAILED
