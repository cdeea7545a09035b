#!/bin/bash
# Bug: B194
# State: mended
# CI: no
# Promised: a cancel stops its own statement, and no other.
# Two independent writes are pipelined, and wait in the gateway during a handover. The first takes 0.8 s and is cancelled.
# It commits, and the second fails in its place. Control: the same without the handover.
. "$(dirname "$0")/../lib.sh"
up --postgres "${POSTGRES:-15}" --query-nodes 0
q "$OLTP" -c 'CREATE TABLE t (which text)' || exit 2
OLTP=$OLTP BIN=$BIN C=$DIR/c timeout 100 python3 - <<'P'
import os, subprocess, sys, time
from wire import SYNC, Client, query, run
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
def attempt(hands_over):
    app, other, probe = (Client(E["OLTP"], timeout=30) for _ in range(3))
    app.ask(query("TRUNCATE t"))
    if hands_over:
        other.ask(query("BEGIN; SELECT"))
        probe.socket.settimeout(0.5)
        handover = subprocess.Popen([E["BIN"], "handover", "--dir", E["C"]], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while "HANGS" not in probe.ask(query("SELECT 1")): assert handover.poll() is None, "no pause was seen"
    app.send(run("INSERT INTO t SELECT 'first' FROM pg_sleep(0.8)") + SYNC + run("INSERT INTO t VALUES ('second')") + SYNC)
    time.sleep(0.3)
    app.cancel()
    if hands_over:
        other.ask(query("COMMIT"))
        assert handover.wait() == 0
    said = app.until(times=2)
    rows = app.ask(query("SELECT string_agg(which, ',') FROM t"))[1]
    print(f"handover {hands_over}:", *said, rows, flush=True)
    return rows == "D:second"
if not attempt(False): sys.exit(2)
sys.exit(0 if attempt(True) else 1)
P
case $? in 0) ;; 1) bad "the write that was cancelled is committed, and the next one failed" ;; *) exit 2 ;; esac
exit $FAILED
