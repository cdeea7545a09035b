#!/bin/bash
# Bug: B775
# State: mended
# Promised (docs/iceberg.md, P270): DuckDB's transaction has one position, and with no fault it gets no error unless a table is created or altered. What happens: it fails
# with 409 if an INSERT meanwhile gives a `numeric` with no precision more places, since the schema is derived from the values at the latest position, and the rows are
# those at the transaction's. So does a date of 'infinity'. The control is the same INSERT into a column with a precision.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE other AS SELECT 1 n; CREATE TABLE declared AS SELECT 5::numeric(20, 2) AS amount; CREATE TABLE free AS SELECT 5::numeric AS amount;
    CREATE TABLE dated AS SELECT 5 AS amount, current_date AS ends" && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" -W ignore - "$DIR/status.json" <<'PYTHON'
import sys, duckdb
from engines import Engines
it = Engines(sys.argv[1])
def passes(table: str, values: str) -> bool:
    it.duck.execute("BEGIN; SELECT sum(n) FROM other").fetchall()
    it.postgres.execute(f"INSERT INTO {table} VALUES ({values})")
    try: answer = it.duck.execute(f"SELECT sum(amount) FROM {table}").fetchone()[0]
    except duckdb.Error as error: answer = str(error)[-60:]
    it.duck.execute("ROLLBACK")
    print(f"{'BAD: ' * (answer != 5)}after {values} was inserted into {table}, the transaction gets: {answer}")
    return answer == 5
if not passes("declared", "10 / 3.0"): sys.exit(2)
sys.exit(0 if all([passes("free", "10 / 3.0"), passes("dated", "1, 'infinity'")]) else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
