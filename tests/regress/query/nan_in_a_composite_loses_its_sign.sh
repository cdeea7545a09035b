#!/bin/bash
# Bug: W135
# State: mended
# K13. Promised: binary forms are PostgreSQL's (P175). A NaN in a composite is sent without its sign. It is still NaN. The control is a bare column.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; q "$OLTP" -c "CREATE TYPE reading AS (x float8); CREATE TABLE t AS SELECT -'NaN'::float8 AS bare, ROW(-'NaN'::float8)::reading AS within" || exit 2
bytes() { "$PY" -c "import psycopg, sys; print(psycopg.connect(sys.argv[1]).execute('SELECT $2 FROM t', binary=True).pgresult.get_value(0, 0).hex()[-16:])" "$1"; }
RIGHT=$(bytes "$OLTP" within) && [ "$(bytes "$OLAP" bare)" = "$RIGHT" ] || exit 2
if got=$(bytes "$OLAP" within); then [ "$got" = "$RIGHT" ] || bad "expected $RIGHT, got $got"; fi
exit $FAILED
