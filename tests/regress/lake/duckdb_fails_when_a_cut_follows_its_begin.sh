#!/bin/bash
# Bug: W115
# State: mended
# The cause of a known issue: DuckDB's reads fail with `no-time-travel-here`, though they ask for no past.
# DuckDB reads each table as of the time at which its own transaction began. If a cut has changed the table since, the only snapshot
# that old is the one that stands for the past. The control has the same transaction and cut, and reads a table that did not change.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE first AS SELECT 1 AS id; CREATE TABLE control AS TABLE first; CREATE TABLE busy AS TABLE first" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR" "$BIN" <<'PYTHON'
import subprocess, sys
from engines import Engines
it = Engines(f"{sys.argv[1]}/status.json")
it.duck.execute("BEGIN")
if not it.duckdb("SELECT count(*) FROM first"): sys.exit(2)
it.postgres.execute("INSERT INTO busy VALUES (2)")
subprocess.run([sys.argv[2], "checkpoint", "--dir", f"{sys.argv[1]}/c"], check=True, capture_output=True)
if not it.duckdb("SELECT count(*) FROM control"): sys.exit(2)
try: answer = it.duck.execute("SELECT count(*) FROM busy").fetchone()[0]; is_right = answer in (1, 2)
except Exception as error: answer = error; is_right = "no-time-travel-here" not in str(error)
if not is_right: print("BAD: the table has 1 row before the cut and 2 after it, and DuckDB says:", answer); sys.exit(10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
