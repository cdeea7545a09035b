#!/bin/bash
# Bug: W135
# State: mended
# W135. In binary, a NaN that is taken out of a composite lacks its sign (P175). The control is a column of its own.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
q "$OLTP" -c "CREATE TYPE reading AS (x float8); CREATE TABLE t AS SELECT x, ROW(x)::reading AS r FROM (SELECT -'NaN'::float8 AS x) one" || exit 2
sent() { q -v VERBOSITY=sqlstate "$1" -c "COPY (SELECT $2 FROM t) TO STDOUT (FORMAT binary)" 2>"$DIR/error" | od -An -v -tx1 | tr -d ' \n'; }
[ "$(sent "$OLTP" x)" = "$(sent "$OLAP" x)" ] || exit 2
[ "$(sent "$OLTP" "(r).x")" = "$(sent "$OLAP" "(r).x")" ] || grep -q 0A000 "$DIR/error" || bad "the field differs"
exit $FAILED
