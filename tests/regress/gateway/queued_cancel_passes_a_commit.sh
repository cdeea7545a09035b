#!/bin/bash
# Bug: B219
# State: mended
# CI: no
# B219. Requests wait in the gateway, and are cancelled. The first write among them must fail, whatever controls its transaction.
. "$(dirname "$0")/../lib.sh"
up --own-backends 0 --query-nodes 0; q "$OLTP" -c "CREATE TABLE t (n int)" || exit 2
OLTP=$OLTP BIN=$BIN C=$DIR/c timeout 90 python3 - <<'P'
import os, subprocess, sys, time
from wire import Client, query
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
client = lambda: Client(E["OLTP"], timeout=60)
CASES = [["W", "SELECT 1"], ["W; COMMIT", "SELECT 1"], ["W; BEGIN", "COMMIT"], ["SELECT 1; BEGIN", "W", "ROLLBACK"],
         ["BEGIN", "COMMIT AND CHAIN", "W", "COMMIT"], ["BEGIN", "ROLLBACK AND CHAIN", "W", "COMMIT"]]
trials = [client() for _ in CASES]
# A handover queues new transactions while it waits for one that is under 3 s old.
old, probe = client(), client()
old.ask(query("BEGIN; SELECT 1")); probe.socket.settimeout(0.5)
handover = subprocess.Popen([E["BIN"], "handover", "--dir", E["C"]])
while "HANGS" not in probe.ask(query("BEGIN; SELECT 1")):
    assert handover.poll() is None
    old.socket.settimeout(60); old.ask(query("COMMIT"))
    old, probe = probe, old; probe.socket.settimeout(0.5)
for n, (it, case) in enumerate(zip(trials, CASES)): it.send(b"".join(query(sql.replace("W", f"INSERT INTO t VALUES ({n})")) for sql in case))
time.sleep(0.3)
for it in trials: it.cancel()
handover.wait()
wrong = []
for n, (it, case) in enumerate(zip(trials, CASES)):
    if "E:57014" not in it.until("Z", len(case)) or "D:0" not in it.ask(query(f"SELECT count(*) FROM t WHERE n = {n}")): wrong.append(case)
assert CASES[0] not in wrong
for it in wrong: print("BAD: the write was not cancelled in", it)
sys.exit(bool(wrong))
P
