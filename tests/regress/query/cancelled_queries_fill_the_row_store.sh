#!/bin/bash
# Bug: C53
# State: mended
# CI: no
# Promised: a statement that times out stops (P48), the row store runs at most fifteen backends (query/LIMITS.md), and a role without grants costs only itself (P49).
# Happens: the node only closes a query's connection, and gives its turn to the next. A backend in one long LIKE does not notice.
# One session of a role without grants so leaves backends behind until the row store has no connection for anybody else.
. "$(dirname "$0")/../lib.sh"
taskset -cp "$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[-4:], sep=",")')" $$ >/dev/null # They take four cores, and not all.
up; role
q "$OLTP" -c "CREATE ROLE other LOGIN PASSWORD 'p'" || exit 2
python3 - "$U_OLAP" "postgresql://other:p@${OLAP#*@}" "$DIR" <<'PY'
import glob, os, sys, threading, time, wire
def backends():
    def counts(it):
        try: return b" u postgres " in open(it + "/cmdline", "rb").read() and os.readlink(it + "/cwd").startswith(sys.argv[3])
        except OSError: return False
    return sum(map(counts, glob.glob("/proc/[0-9]*")))
def trial(expression, seconds):
    end, other, errors, most = time.time() + seconds, wire.Client(sys.argv[2], timeout=60), [], 0
    def repeat():
        own = wire.Client(sys.argv[1], timeout=60)
        own.ask(wire.query("SET statement_timeout = '200ms'"))
        while time.time() < end: own.ask(wire.query(f"SELECT {expression} FROM pg_am"))
    thread = threading.Thread(target=repeat); thread.start()
    while thread.is_alive():
        errors += [it for it in other.ask(wire.query("SELECT count(*) FROM pg_class")) if it[0] in "EH"]
        most = max(most, backends()); time.sleep(0.3)
    print(f"{expression}: at most {most} backends of one session, {backends()} at the end; the bystander's errors: {len(errors)} {sorted(set(errors))}")
    return most > 15 or errors
if trial("pg_sleep(1000)", 10): sys.exit(2)
sys.exit(1 if trial("repeat('a', 2000000) LIKE '%' || repeat('a', 1000000) || 'b'", 30) else 0)
PY
FAILED=$?
exit $FAILED
