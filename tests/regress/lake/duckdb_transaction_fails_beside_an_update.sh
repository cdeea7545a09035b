#!/bin/bash
# Bug: B841
# State: open
# Promised (docs/iceberg.md, P270): with no fault a transaction of DuckDB's gets no error, unless a table was altered or its last overflowing value removed.
# What happens: in 1.5, an UPDATE that rounds a recent quotient gives it `begin-again`, and a first `infinity` fails its read of that column. The control is 2.0.0.
. "$(dirname "$0")/../lib.sh"
up
tm status --json >"$DIR/status.json" || exit 2
ask() { local engine=${TIDEMARK_VENV:-/tmp/tidemark-checks-venv}-duckdb-$1; [ -d "$engine" ] || exit 2
    q "$OLTP" -c "DROP TABLE IF EXISTS first, price, contract; CREATE TABLE first AS SELECT 1 AS n; CREATE TABLE price AS SELECT 5::numeric AS amount;
        CREATE TABLE contract AS SELECT date '2030-01-01' AS ends" 2>/dev/null && tm checkpoint >/dev/null 2>&1 || exit 2
    PYTHONPATH=$engine:$HERE/lib "$PY" -W ignore - "$DIR/status.json" <<'PYTHON'
import sys, duckdb
from engines import Engines
it = Engines(sys.argv[1])
it.postgres.execute("INSERT INTO price VALUES (10 / 3.0)")
for sql, write in [("SELECT sum(amount) FROM price", "UPDATE price SET amount = round(amount, 2)"), ("SELECT max(ends) FROM contract", "INSERT INTO contract VALUES ('infinity')")]:
    right = it.postgres.execute(sql).fetchall()
    it.duck.execute("BEGIN; FROM first").fetchall()
    it.postgres.execute(write)
    try: answer = it.duck.execute(sql).fetchall()
    except duckdb.Error as error: answer = str(error)[:30] + " ... " + str(error)[-90:]
    it.duck.execute("ROLLBACK")
    it.wrong += answer != right
    print(f"{'BAD: ' * (answer != right)}DuckDB {duckdb.__version__} beside {write}: {answer}")
sys.exit(10 * bool(it.wrong))
PYTHON
}
ask 2.0.0 || exit 2
ask 1.5.5; case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit "$FAILED"
