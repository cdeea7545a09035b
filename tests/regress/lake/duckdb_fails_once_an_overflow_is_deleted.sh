#!/bin/bash
# Bug: B841
# State: open
# Promised (P270): with no fault, DuckDB's transaction gets no error. What happens: in 1.5 it gets `begin-again` for a table whose last infinite date was deleted since it began.
# The schema is that of the latest position, and has no field for the transaction's overflow. The control is the deletion of a finite date.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE other AS SELECT 1 n; CREATE TABLE control AS SELECT 5 AS amount, current_date AS ends;
    CREATE TABLE contract AS SELECT 5 AS amount, 'infinity'::date AS ends" && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" -W ignore - "$DIR/status.json" <<'PYTHON'
import sys, duckdb
from engines import Engines
it = Engines(sys.argv[1])
def passes(table: str) -> bool:
    it.duck.execute("BEGIN; SELECT sum(n) FROM other").fetchall()
    it.postgres.execute(f"DELETE FROM {table}")
    try: assert it.duck.execute(f"SELECT sum(amount) FROM {table}").fetchall() == [(5,)]
    except duckdb.Error as error:
        assert "begin-again" in str(error), error
        print("BAD:", error); return False
    it.duck.execute("ROLLBACK")
    return True
if not passes("control"): sys.exit(2)
sys.exit(0 if passes("contract") else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
