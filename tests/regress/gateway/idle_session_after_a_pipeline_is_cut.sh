#!/bin/bash
# Bug: B186
# State: mended
# CI: no
# Promised: a session that is between transactions lives through a handover and a restart.
# psycopg ends a pipeline, and so an executemany, with Sync and then Flush. The gateway takes the Flush for the start of a request that never ends.
# The idle session keeps a backend, and the next planned stop ends it with an error that leaves a commit in doubt.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2086
up ${UP:-}
q "$OLTP" <<'S' || exit 2
CREATE TABLE t(a int);
S
OLTP=$OLTP OLAP=$OLAP BIN=$BIN C=$DIR/c timeout 150 "$PY" - <<'P'
import os, psycopg, subprocess, sys
from wire import FLUSH, SYNC, Client, query, run
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
def after(ending):
    c = Client(E["OLTP"], timeout=30)
    assert c.ask(run("INSERT INTO t VALUES (1)") + ending)[-2:] == ["C:INSERT 0 1", "Z:I"]
    return c
is_right = True
for command in "handover", "restart":
    control, flushed, driver = after(SYNC), after(SYNC + FLUSH), psycopg.connect(E["OLTP"], autocommit=True)
    driver.cursor().executemany("INSERT INTO t VALUES (%s)", [[1], [2]])
    subprocess.run([E["BIN"], command, "--dir", E["C"]], capture_output=True, check=True)
    assert "D:1" in control.ask(query("SELECT 1"))
    if "D:1" not in (got := flushed.ask(query("SELECT 1"))):
        print(f"{command}, after Sync and Flush: {got}"); is_right = False
    try: driver.execute("SELECT 1")
    except psycopg.Error as error:
        print(f"{command}, after executemany: {error.sqlstate}"); is_right = False
sys.exit(0 if is_right else 1)
P
case $? in 0) ;; 1) bad "an idle session was ended; expected it to go on" ;; *) exit 2 ;; esac
exit $FAILED
