#!/bin/bash
# Bug: W135
# State: mended
# A driver that asks for binary results (asyncpg, pgx, Npgsql) cannot read a temporary table that has a composite with a float.
# The engine leaves such a result to the row store, which refuses the table. The control asks for text.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TYPE place AS (lat float8, lon float8); CREATE TABLE depot AS SELECT 1 AS id, ROW(1.5, 2.5)::place AS at" || exit 2
"$PY" - "$OLAP" <<'PYTHON'
import sys, psycopg
session = psycopg.connect(sys.argv[1], autocommit=True)
session.execute("CREATE TEMP TABLE mine AS TABLE depot")
failed = False
for sql in ["SELECT * FROM mine", "SELECT at, pg_backend_pid() FROM depot"]:
    assert len(session.execute(sql).fetchall()) == 1
    try:
        assert len(session.execute(sql, binary=True).fetchall()) == 1
    except psycopg.Error as error:
        print("BAD:", sql, "in binary:", error)
        failed = True
sys.exit(10 * failed)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
