#!/bin/bash
# Bug: B246
# State: open
# docs/sql.md promises PostgreSQL's answer, column names and types too, and that drivers' reflection works. A result's description names no table or column.
# So JDBC's getTableName and getBaseColumnName are empty, isAutoIncrement is false, and a serial column's type is int4. The control is the transaction endpoint.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE booking (id serial PRIMARY KEY)" || exit 2
"$PY" - "$OLTP" "$OLAP" <<'PYTHON'
import sys, psycopg
def origin(url):
    with psycopg.connect(url) as it:
        result = it.execute("SELECT id AS number FROM booking").pgresult
        return result.ftable(0), result.ftablecol(0)
right, got = origin(sys.argv[1]), origin(sys.argv[2])
if 0 in right: sys.exit(2)
if got != right: print(f"BAD: table and column: PostgreSQL {right}, analysts {got}"); sys.exit(10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
