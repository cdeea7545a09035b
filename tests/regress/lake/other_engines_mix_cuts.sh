#!/bin/bash
# Bug: W115
# State: open
# W115 rest. docs/iceberg.md: "With its default settings, an engine gets PostgreSQL's rows or an error."
# Each transaction writes two tables. pyiceberg loads one before a cut and the other after it, and then scans both.
# With ENGINE=spark, one statement counts both, of which an earlier one has left the first in Spark's cache. The control has no cut in between.
. "$(dirname "$0")/../lib.sh"
[ "${ENGINE:=pyiceberg}" != spark ] || PY=$HERE/python-spark
up
q "$OLTP" -c "CREATE TABLE debit AS SELECT 1 AS amount; CREATE TABLE credit AS TABLE debit; CREATE TABLE control AS TABLE debit" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR" "$BIN" "$ENGINE" <<'PYTHON'
import subprocess, sys
from engines import Engines
it = Engines(f"{sys.argv[1]}/status.json")
if sys.argv[3] == "spark":
    from spark import spark
    ask = spark(sys.argv[1], it.status)
    def beside_debit(table: str) -> tuple[int, ...]: return ask(f"SELECT (SELECT sum(amount) FROM debit), (SELECT sum(amount) FROM {table})")[0]
else:
    debit = it.catalog.load_table("public.debit")
    def beside_debit(table: str) -> tuple[int, ...]: return tuple(each.scan().to_arrow().num_rows for each in [debit, it.catalog.load_table(f"public.{table}")])
if beside_debit("control") != (1, 1): sys.exit(2)
it.postgres.execute("INSERT INTO debit VALUES (1); INSERT INTO credit VALUES (1)")
subprocess.run([sys.argv[2], "checkpoint", "--dir", f"{sys.argv[1]}/c"], check=True, capture_output=True)
try: debits, credits = beside_debit("credit")
except Exception as error: print("It refuses:", error); sys.exit(0)
if debits != credits: print(f"BAD: debits of {debits} and credits of {credits}"); sys.exit(10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
