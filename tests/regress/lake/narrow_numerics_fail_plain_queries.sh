#!/bin/bash
# Bug: B202
# State: open
# A `numeric` with no precision is served with so few digits that DuckDB overflows in a product, and a bound above the values is an error.
# 2422e60 answers all of these. The control declares 38 digits.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE sale (price numeric, tax numeric, fx numeric); INSERT INTO sale VALUES (19.99, 0.0825, 1.084512), (24999.00, 0.0825, 151.372001);
    CREATE TABLE control (price numeric(38, 2), tax numeric(38, 4), fx numeric(38, 6)); INSERT INTO control TABLE sale" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR/status.json" <<'PYTHON'
import sys
from engines import Engines
it = Engines(sys.argv[1])
def is_answered(table):
    return all([it.duckdb(f"SELECT sum(price * (1 + tax) * fx) FROM {table}"), it.duckdb(f"SELECT count(*) FROM {table} WHERE price < '999999999'"),
                it.duckdb(f"SELECT lead(price, 1, 9999999999) OVER (ORDER BY price) FROM {table} ORDER BY 1"),
                it.pyiceberg(table, "price < 999999999.00")])
sys.exit(2 if not is_answered("control") else 0 if is_answered("sale") else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
