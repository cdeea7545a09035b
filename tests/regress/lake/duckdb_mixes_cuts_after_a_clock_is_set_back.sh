#!/bin/bash
# Bug: W187
# State: mended
# Promised: no answer depends on a wall clock (P82), and a DuckDB transaction reads one cut or gets an error. The clock that DuckDB and the query node
# share is set back by $BACK seconds while a transaction is open. Its second table then comes from a later cut, with no error. The control leaves the clock alone.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/nodes.inc"
cc -shared -fPIC -o "$DIR/clock.so" -DMARK="\"$DIR/back\"" -DBACK="${BACK:-30}" -x c - <<'END' || exit 2
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME && access(MARK, F_OK) == 0) now->tv_sec -= BACK;
    return result;
}
END
up; crash query-1; LD_PRELOAD=$DIR/clock.so launch query-1; up
q "$OLTP" -c "CREATE TABLE a (n int); CREATE TABLE b (n int)" && tm status --json >"$DIR/status.json" || exit 2
LD_PRELOAD=$DIR/clock.so PYTHONPATH=$HERE/lib "$PY" - "$DIR" "$OLTP" "$BIN" <<'PYTHON'
import pathlib, subprocess, sys, duckdb, psycopg
from engines import Engines
folder, url, program = sys.argv[1:]
def add():
    psycopg.connect(url, autocommit=True).execute("INSERT INTO a VALUES (1); INSERT INTO b VALUES (1)")
    subprocess.run(["env", "-u", "LD_PRELOAD", program, "checkpoint", "--dir", f"{folder}/c"], check=True, capture_output=True)
def counts(meanwhile):
    add()
    duck = Engines(f"{folder}/status.json").duck
    count = lambda table: duck.execute(f"SELECT count(*) FROM {table}").fetchone()[0]
    count("a"); duck.execute("BEGIN")
    first = count("a")
    meanwhile(); add()
    try: return first, count("b")
    except duckdb.Error: return first, None
if counts(lambda: None) != (1, 1): sys.exit(2)
a, b = counts(pathlib.Path(folder, "back").touch)
print(f"one transaction counts {a} rows in a, and {b} in b")
sys.exit(0 if b in (a, None) else 10)
PYTHON
case $? in 0) ;; 10) bad "it has mixed two cuts" ;; *) exit 2 ;; esac
exit $FAILED
