#!/bin/bash
# Bug: B181
# State: mended
# CI: no
# Promised: a session that is between transactions lives through a handover and a restart, unless it has state that is listed as unable to move.
# One whose last statement had over 256 kB, as a batch of 12,000 rows does, is ended: its unnamed statement keeps it. The listed bound is 1 MB.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2086
up ${UP:-}
q "$OLTP" <<'S' || exit 2
CREATE TABLE t(a int, b text);
S
OLTP=$OLTP OLAP=$OLAP BIN=$BIN C=$DIR/c timeout 150 "$PY" - <<'P'
import os, psycopg, subprocess, sys
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
def after_insert(rows):
    c = psycopg.connect(E["OLTP"], autocommit=True)
    c.execute("INSERT INTO t VALUES " + ", ".join(["(%s, %s)"] * rows), [1, "a"] * rows)
    return c
def lives(c, name):
    try: return bool(c.execute("SELECT 1"))
    except psycopg.Error as error: print(f"{name}: {error.sqlstate} {error}".splitlines()[0], flush=True)
is_right = True
for command in "handover", "restart":
    control, session = after_insert(6000), after_insert(12000)
    subprocess.run([E["BIN"], command, "--dir", E["C"]], capture_output=True, check=True)
    assert lives(control, f"{command}, after 6,000 rows")
    is_right &= bool(lives(session, f"{command}, after 12,000 rows"))
sys.exit(0 if is_right else 1)
P
case $? in 0) ;; 1) bad "an idle session was ended; expected it to go on" ;; *) exit 2 ;; esac
exit $FAILED
