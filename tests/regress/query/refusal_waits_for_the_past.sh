#!/bin/bash
# Bug: B75
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# P30: a refusal with 57P03 comes within `max_wait`. A role's read of the past is refused if the safekeepers cannot confirm its rights,
# but only once the past has been opened, which here waits for paused pageservers. CONTROL=1 leaves those running.
up; role
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 AS n" -c "GRANT SELECT ON t TO u" || exit 2
PAST=$(q "$OLAP" -c "SELECT tidemark_position() FROM t") || exit 2
q "$OLTP" -c "INSERT INTO t VALUES (2)" && tm checkpoint >/dev/null 2>&1 || exit 2
pids() { st "' '.join(str(pid) for x in n.values() if x['role'] == '$1' for pid in x['pids'])"; }
"$PY" - "$U_OLAP" "$PAST" "$(pids safekeeper)" "$(pids pageserver)" <<'PYTHON'
import os, psycopg, signal, sys, threading, time
def send(number, pids):
    for pid in pids.split():
        os.kill(int(pid), number)
url, past, safekeepers, pageservers = sys.argv[1:]
try:
    guest = psycopg.connect(url, autocommit=True)
    guest.execute("SET tidemark.max_wait = '60s'")
    guest.execute("TABLE t")
    guest.execute(f"SET tidemark.max_wait = '1s'; SET tidemark.read_at = '{past}'")
except psycopg.Error as error:
    sys.exit(print(error) or 2)
send(signal.SIGSTOP, safekeepers if "CONTROL" in os.environ else f"{safekeepers} {pageservers}")
resume = threading.Timer(15, send, (signal.SIGCONT, pageservers))
resume.start()
began = time.monotonic()
try:
    state, said = None, guest.execute("TABLE t").fetchall()
except psycopg.Error as error:
    state, said = error.sqlstate, error
took = time.monotonic() - began
resume.cancel()
send(signal.SIGCONT, f"{safekeepers} {pageservers}")
print(f"after {took:.1f} s: {state} {said}")
sys.exit(2 if state != "57P03" else "BAD: the refusal came late" if took > 6 else 0)
PYTHON
FAILED=$?
tm down --now >/dev/null 2>&1
exit $FAILED
