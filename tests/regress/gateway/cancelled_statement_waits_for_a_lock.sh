#!/bin/bash
# Bug: C58
# State: mended
# CI: no
# Promised: a cancel stops its statement.
# One that comes while the request waits in the gateway is raised only when the executor starts. A table's lock is taken before that,
# so the cancelled statement waits for as long as the lock is held. A driver sends only one cancel for its timeout.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2086
up --set max_prepared_transactions=2 ${UP:-}
# A prepared transaction, so that the lock is held at the next primary too.
q "$OLTP" -c 'CREATE TABLE t(a int)' -c 'BEGIN' -c 'ALTER TABLE t ADD b int' -c "PREPARE TRANSACTION 'migration'" || exit 2
OLTP=$OLTP BIN=$BIN C=$DIR/c timeout 150 "$PY" - <<'P'
import os, select, subprocess, sys, time
from wire import Client, query
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
def cancelled(c):
    c.send(query("SELECT * FROM t")); time.sleep(0.5); c.cancel()
c = Client(E["OLTP"], timeout=15)
cancelled(c)
assert c.until() == ["E:57014", "Z:I"], "the control was not cancelled"

# An open transaction keeps the handover's pause for 3 s. It is renewed until the pause has begun.
holder, probe = (Client(E["OLTP"], timeout=30) for _ in range(2))
holder.ask(query("BEGIN"))
handover = subprocess.Popen([E["BIN"], "handover", "--dir", E["C"]], stdout=subprocess.DEVNULL)
while True:
    assert handover.poll() is None, "no pause was seen"
    probe.send(query("BEGIN"))
    if not select.select([probe.socket], [], [], 1)[0]: break
    probe.until(); holder.ask(query("COMMIT")); holder, probe = probe, holder
cancelled(c)
holder.ask(query("COMMIT"))
assert handover.wait() == 0
got = c.until()
print("cancelled during a handover:", got)
sys.exit(0 if got == ["E:57014", "Z:I"] else 1)
P
case $? in 0) ;; 1) bad "the cancelled statement did not end with 57014 in 15 s" ;; *) exit 2 ;; esac
exit $FAILED
