#!/bin/bash
# Bug: W115
# State: mended
# Promised: once the position of a client of `DATABASE@now` is no longer kept, it gets an error that says so, and never another position.
# The retention is a second, and so is the time for which a load keeps a cut. The control connects again.
. "$(dirname "$0")/../lib.sh"
up --retention 1s --lake-grace 1s
q "$OLTP" -c "CREATE TABLE debit AS SELECT 1 AS amount" && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR" "$BIN" <<'PYTHON'
import subprocess, sys, time, duckdb
from engines import Engines
from pyiceberg.exceptions import BadRequestError
folder, program = sys.argv[1:]
try: it = Engines(f"{folder}/status.json", "postgres@now")
except duckdb.Error as error: print("BAD:", error); sys.exit(10)
def until_refused() -> str:
    rows = 1
    while True:
        it.postgres.execute("INSERT INTO debit VALUES (1)"); rows += 1
        for _ in range(rows):
            time.sleep(1)
            subprocess.run([program, "checkpoint", "--compact", "--dir", f"{folder}/c"], check=True, capture_output=True)
        try: records = it.catalog.load_table("public.debit").current_snapshot().summary["total-records"]
        except BadRequestError as error: return str(error)
        if records != "1": return f"a snapshot of {records} rows"
answers = [until_refused()]
try: answers.append(str(it.duck.execute("SELECT count(*) FROM lake.public.debit").fetchall()))
except duckdb.Error as error: answers.append(str(error))
print(answers)
if not all("has expired; connect to the catalog again" in answer for answer in answers): print("BAD: that is not the error"); sys.exit(10)
again = Engines(f"{folder}/status.json", "postgres@now")
sys.exit(0 if again.catalog.load_table("public.debit").current_snapshot().summary["total-records"] != "1" else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
