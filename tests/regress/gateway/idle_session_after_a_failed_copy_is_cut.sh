#!/bin/bash
# Bug: B158
# State: mended
# CI: no
# Promised: a session that is between transactions lives through a handover and a restart.
# After a COPY FROM that failed, libpq still sends the rest of the data. The gateway takes that for the start of a transaction, which never ends.
# The idle session keeps a backend, and the next handover ends it with an error that leaves a commit in doubt.
. "$(dirname "$0")/../lib.sh"
up ${UP:-}
q "$OLTP" -c 'CREATE TABLE t(a int)' || exit 2
OLTP=$OLTP BIN=$BIN C=$DIR/c timeout 100 "$PY" - <<'P'
import os, psycopg, subprocess, sys
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
def after_copy(first_line):
    c = psycopg.connect(E["OLTP"], autocommit=True)
    try:
        with c.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write(first_line)
            for _ in range(100): copy.write(("1".rjust(999) + "\n") * 100)
    except psycopg.errors.InvalidTextRepresentation: pass
    assert c.info.transaction_status.name == "IDLE"
    return c
def lives(c, name):
    try: return bool(c.execute("SELECT 1"))
    except psycopg.Error as error: print(f"{name}: {error.sqlstate} {error}".splitlines()[0], flush=True)
is_right = True
for command in "handover", "restart":
    control, session = after_copy("1\n"), after_copy("one\n")
    subprocess.run([E["BIN"], command, "--dir", E["C"]], capture_output=True, check=True)
    if not lives(control, f"{command}, after a good COPY"): sys.exit(2)
    is_right &= bool(lives(session, f"{command}, after a failed COPY"))
sys.exit(0 if is_right else 1)
P
case $? in 0) ;; 1) bad "an idle session was ended; expected it to go on" ;; *) exit 2 ;; esac
exit $FAILED
