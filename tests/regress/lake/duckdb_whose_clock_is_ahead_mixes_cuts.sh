#!/bin/bash
# Bug: W115
# State: mended
# W115 rest. A transaction of DuckDB's reads one cut, or fails (P198). With a clock that is 30 s ahead, it takes the next cut for its second table.
# The control's clock is right. Needs cc.
. "$(dirname "$0")/../lib.sh"
cat >"$DIR/clock.c" <<'END'
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *at) {
    int failed = ((int (*)(clockid_t, struct timespec *)) dlsym(RTLD_NEXT, "clock_gettime"))(id, at);
    if (id == CLOCK_REALTIME) at->tv_sec += 30;
    return failed;
}
END
cc -shared -fPIC -o "$DIR/clock.so" "$DIR/clock.c" -ldl || exit 2
# shellcheck disable=SC2119
up
q "$OLTP" -c "CREATE TABLE debit AS SELECT 1 AS amount; CREATE TABLE credit AS TABLE debit" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
across_a_cut() { PYTHONPATH=$HERE/lib LD_PRELOAD=$1 "$PY" - "$DIR" "$BIN" <<'PYTHON'
import os, subprocess, sys, duckdb
from engines import Engines
it = Engines(f"{sys.argv[1]}/status.json")
def total(table: str) -> tuple[int, ...]:
    try: return it.duck.execute(f"SELECT sum(amount) FROM {table}").fetchone()
    except duckdb.Error as error:
        if os.environ["LD_PRELOAD"] and "this-clients-clock-is-ahead" in str(error): print("It refuses:", error); sys.exit(0)
        raise
it.duck.execute("BEGIN")
debits = total("debit")
it.postgres.execute("INSERT INTO debit VALUES (1); INSERT INTO credit VALUES (1)")
subprocess.run([sys.argv[2], "checkpoint", "--dir", f"{sys.argv[1]}/c"], check=True, capture_output=True, env={**os.environ, "LD_PRELOAD": ""})
credits = total("credit")
if debits != credits: print(f"BAD: debits of {debits} and credits of {credits}"); sys.exit(10)
PYTHON
}
across_a_cut "" || exit 2
across_a_cut "$DIR/clock.so"
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
