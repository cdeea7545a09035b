#!/bin/bash
# Bug: W192
# State: mended
# W187. The clock that DuckDB and the query node share is set back. A transaction that waits until the clock has passed its start again still reads one cut,
# or fails. A new one never reads an old cut, and is answered once the clock shows new times.
# W192. Their clock is behind the publisher's all along, and a read just after a checkpoint must not get the cut before.
export BACK=3 BEHIND=120
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/nodes.inc"; . "$HERE/lib/clock_goes_back.inc"
up; crash query-1; LD_PRELOAD=$DIR/clock.so launch query-1; up
q "$OLTP" -c "CREATE TABLE a (n int); CREATE TABLE b (n int)" && tm status --json >"$DIR/status.json" || exit 2
LD_PRELOAD=$DIR/clock.so PYTHONPATH=$HERE/lib "$PY" - "$DIR" "$OLTP" "$BIN" <<'PYTHON'
import pathlib, subprocess, sys, time, duckdb, psycopg
from engines import Engines
folder, url, program = sys.argv[1:]
def add() -> None:
    psycopg.connect(url, autocommit=True).execute("INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)")
    subprocess.run(["env", "-u", "LD_PRELOAD", program, "checkpoint", "--dir", f"{folder}/c"], check=True, capture_output=True)
def count(duck: duckdb.DuckDBPyConnection, table: str) -> int | None:
    try: return duck.execute(f"SELECT count(*) FROM {table}").fetchone()[0]
    except duckdb.Error as error: return print(str(error)[:300])
add()
old, new = (Engines(f"{folder}/status.json").duck for _ in range(2))
old.execute("BEGIN")
if count(old, "a") != 1: sys.exit(2)
shown = time.time()
pathlib.Path(folder, "back").touch()
add()
during = count(new, "b")
while time.time() < shown: time.sleep(0.1)
late = count(old, "b")
deadline = time.monotonic() + 60
while (after := count(new, "b")) is None and time.monotonic() < deadline: time.sleep(0.2)
later = [add() or count(new, "b") for _ in range(3)]
print(f"the open transaction counts {late} of 1, and new ones {during} of 2, {after} of 2 and {later} of 3 to 5")
sys.exit(0 if late in (1, None) and during in (2, None) and after == 2 and all(it in (rows, None) for rows, it in enumerate(later, 3)) and any(later) else 10)
PYTHON
case $? in 0) ;; 10) bad "DuckDB has mixed cuts, read an old one, or stayed refused" ;; *) exit 2 ;; esac
exit $FAILED
