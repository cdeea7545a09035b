#!/bin/bash
# Bug: W115
# State: mended
# B26 rest. docs/iceberg.md: "With its default settings, an engine gets PostgreSQL's rows or an error" (P198, P4).
# Each transaction writes two tables, and one statement of DuckDB's counts both. If a cut comes between its two loads, it sees half a transaction.
# `checkpoint` only makes cuts more frequent. The control reads between cuts. Errors count as right.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up
q "$OLTP" -c "CREATE TABLE debit AS SELECT 1 AS amount; CREATE TABLE credit AS TABLE debit" && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR" "$BIN" <<'PYTHON'
import collections, subprocess, sys, time
from engines import Engines
it, seen, end = Engines(f"{sys.argv[1]}/status.json"), collections.Counter(), time.time() + 90
def cut():
    it.postgres.execute("INSERT INTO debit VALUES (1); INSERT INTO credit VALUES (1)"); seen["cuts"] += 1
    return subprocess.Popen([sys.argv[2], "checkpoint", "--dir", f"{sys.argv[1]}/c"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
def read():
    try: debit, credit = it.duck.execute("SELECT (SELECT sum(amount) FROM debit), (SELECT sum(amount) FROM credit)").fetchone()
    except Exception: return "errors"
    if debit != credit: print(f"BAD: one statement has debits of {debit} and credits of {credit}")
    return "whole" if debit == credit else "half"
if not all(cut().wait() == 0 and read() == "whole" for _ in range(3)): sys.exit(2)
while time.time() < end and not seen["half"]:
    running = cut()
    while running.poll() is None: seen[read()] += 1
print(dict(seen)); sys.exit(10 * bool(seen["half"]))
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
