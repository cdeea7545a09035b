#!/bin/bash
# Bug: B775
# State: mended
# Promised (docs/iceberg.md): every table is an Iceberg table of version 3, whose row ids are only said to be unstable. By that specification no two rows of a snapshot
# have the same. What happens: each file that a query node makes, and each partition, numbers its rows from 0. So a query that tells rows apart by `_row_id`
# takes several for one. The control is a plain table with no commit since its cut.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE plain AS SELECT n % 2 AS k FROM generate_series(1, 10) n; CREATE TABLE parent (k int) PARTITION BY LIST (k);
    CREATE TABLE even PARTITION OF parent FOR VALUES IN (0); CREATE TABLE odd PARTITION OF parent FOR VALUES IN (1); INSERT INTO parent TABLE plain" &&
    tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" -W ignore - "$DIR/status.json" <<'PYTHON'
import sys, duckdb
from engines import Engines
def is_right(warehouse: str, table: str) -> bool:
    try: rows, ids = Engines(sys.argv[1], warehouse).duck.execute(f"SELECT count(_row_id), count(DISTINCT _row_id) FROM {table}").fetchone()
    except duckdb.Error as error: print(error); return True
    print(f"{'BAD: ' * (rows != ids)}{table} in {warehouse}: {rows} rows have {ids} ids")
    return rows == ids
if not is_right("postgres", "plain"): sys.exit(2)
Engines(sys.argv[1]).postgres.execute("INSERT INTO plain VALUES (2), (3)")
sys.exit(0 if all([is_right("postgres", "plain"), is_right("postgres@cut", "parent")]) else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
