#!/bin/bash
# Bug: W115
# State: mended
# W115 rest. A transaction of DuckDB's is open while the clock is set back and the query node restarts. To the new process it is one of a client whose
# clock is ahead, and its second table comes from a later cut. The control restarts the node, and leaves the clock alone.
export BACK=600
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/nodes.inc"; . "$HERE/lib/clock_goes_back.inc"
up
q "$OLTP" -c "CREATE TABLE a (n int); CREATE TABLE b (n int)" && tm status --json >"$DIR/status.json" || exit 2
add() { q "$OLTP" -c "INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)" && tm checkpoint >/dev/null 2>&1 || exit 2; }
READER='
import sys, duckdb
from engines import Engines
duck = Engines(sys.argv[1]).duck
duck.execute("BEGIN")
for table in sys.stdin:
    try: print(duck.execute(f"SELECT count(*) FROM {table}").fetchone()[0], flush=True)
    except duckdb.Error: print("error", flush=True)'
# Sets $a and $b.
across() { add
    coproc DUCK { LD_PRELOAD=$DIR/clock.so PYTHONPATH=$HERE/lib "$PY" -c "$READER" "$DIR/status.json"; }
    local to=${DUCK[1]} reader=$DUCK_PID
    echo a >&"$to"; read -r a <&"${DUCK[0]}"; [[ $a == [13] ]] || exit 2
    "$@"; crash query-1; LD_PRELOAD=$DIR/clock.so launch query-1; up; add
    echo b >&"$to"; read -r b <&"${DUCK[0]}" || exit 2
    kill "$reader"; wait "$reader"; }
across true; [[ $b == "$a" || $b == error ]] || exit 2
across touch "$DIR/back"; [[ $b == "$a" || $b == error ]] || bad "one transaction counts $a rows in a, and $b in b"
exit $FAILED
