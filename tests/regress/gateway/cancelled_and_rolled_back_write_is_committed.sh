#!/bin/bash
# Bug: W113
# State: mended
# Promised: what was rolled back never appears, and a cancel stops its own statement and no other.
# A driver sends BEGIN, as a query of its own, in one write with the transaction's first statement. That waits in the gateway during a
# handover, and the driver's timeout cancels it. The cancel is given to BEGIN, so the statement runs outside any transaction and commits.
# The client gets 57014 and rolls back, and the row stays. JDBC's timeouts do the same.
. "$(dirname "$0")/../lib.sh"
up ${UP:-}
q "$OLTP" -c 'CREATE TABLE never_committed(how text)' || exit 2
OLTP=$OLTP BIN=$BIN C=$DIR/c timeout 100 python3 - <<'P'
import os, select, subprocess, sys, time
from wire import *
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
def attempt(how, hands_over, cancels):
    app = Client(E["OLTP"], timeout=30)
    if hands_over:
        # Somebody's transaction is waited for. It ends 1.5 s after the pause has begun, which it has once a third session gets no answer.
        other, probe = Client(E["OLTP"], timeout=0.4), Client(E["OLTP"], timeout=0.4)
        other.ask(query("BEGIN; SELECT 1"))
        handover = subprocess.Popen([E["BIN"], "handover", "--dir", E["C"]], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        # A drain waits only for a transaction's first 3 s, and may begin late. So the two take turns to have a new one.
        while "HANGS" not in probe.ask(query("BEGIN; SELECT 1")):
            assert handover.poll() is None, "no pause was seen"
            other.socket.settimeout(30); other.ask(query("COMMIT")); other.socket.settimeout(0.4); other, probe = probe, other
        other.send(query("SELECT pg_sleep(1.5); COMMIT"))
    app.send(query("BEGIN") + run(f"INSERT INTO never_committed SELECT '{how}' FROM pg_sleep(1)") + SYNC)
    time.sleep(0.5)
    assert not (hands_over and cancels and select.select([app.socket, probe.socket], [], [], 0)[0]), "the pause is over"
    if cancels: app.cancel()
    answers = app.until(times=2) + app.ask(query("ROLLBACK"))
    if hands_over: assert handover.wait() == 0
    rows = Client(E["OLTP"], timeout=30).ask(query(f"SELECT count(*) FROM never_committed WHERE how = '{how}'"))[1]
    print(f"{how}: {' '.join(answers)}; rows {rows[2:]}", flush=True)
    return rows == "D:0"
if not (attempt("a cancel alone", False, True) and attempt("a handover alone", True, False)): sys.exit(2)
sys.exit(0 if attempt("both", True, True) else 1)
P
case $? in 0) ;; 1) bad "a statement that was cancelled and rolled back is committed: 1 row, expected 0" ;; *) exit 2 ;; esac
exit $FAILED
