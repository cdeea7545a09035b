#!/usr/bin/env bash
# Bug: B163
# State: mended
# CI: no
# Promised: a cancel stops its own statement, and no other (P58).
# 1. A client prepares a statement with Parse, Describe and Flush during a handover, and cancels that as it waits. The cancel is
#    confirmed and the Parse is answered. Three seconds later, another statement fails with 57014.
# 2. In a `restart`, a cancel waits until the last session has moved. Its statement ends meanwhile, and the next one is stopped.
. "$(dirname "$0")/../lib.sh"
up ${UP:-}
OLTP=$OLTP BIN=$BIN C=$DIR/c timeout 100 python3 - <<'P'
import os, subprocess, sys, threading, time
from wire import *
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
client = lambda timeout=30: Client(E["OLTP"], timeout=timeout)
command = lambda *it: subprocess.Popen([E["BIN"], *it, "--dir", E["C"]], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
def prepare(hands_over):
    app, other, probe = client(), client(), client(0.4)
    if hands_over:
        other.send(query("SELECT pg_sleep(2.5)")); handover = command("handover")
        while "HANGS" not in probe.ask(query("SELECT 1")): assert handover.poll() is None, "no pause was seen"
    app.send(parse("SELECT 'first'", "a") + describe("S", "a") + FLUSH); time.sleep(0.3); app.cancel()
    first = app.until("TE")
    if first[-1][0] == "E": app.ask(SYNC)
    if hands_over: assert handover.wait() == 0
    time.sleep(3); later = app.ask(query("SELECT 'later'"))
    print("handover" if hands_over else "control", first, later, flush=True); return "D:later" in later
def sleep(restarts):
    app, done = client(), threading.Event()
    def busy(it):
        while not done.is_set() and "D:" in it.ask(query("SELECT pg_sleep(2.7)")): pass
    def is_accepting():
        with socket.create_connection(app.address, 0.4) as it:
            it.sendall(struct.pack("!ii", 16, 3 << 16) + b"user\0u\0\0")
            try: return it.recv(1)
            except TimeoutError: return False
    for _ in range(6): threading.Thread(target=busy, args=[client()], daemon=True).start(); time.sleep(0.45)
    if restarts:
        restart = command("restart")
        while is_accepting(): assert restart.poll() is None, "no pause was seen"; time.sleep(0.02)
    app.send(query("SELECT pg_sleep(0.6)")); time.sleep(0.1); threading.Thread(target=app.cancel).start()
    first = app.until(); later = app.ask(query("SELECT 'later' FROM pg_sleep(3)")); done.set()
    if restarts: assert restart.wait() == 0
    print("restart" if restarts else "control", first, later, flush=True); return "D:later" in later
if not (prepare(False) and sleep(False)): sys.exit(2)
sys.exit(not all([prepare(True), sleep(True)]))
P
case $? in 0) ;; 1) bad "a statement that nobody cancelled got 57014" ;; *) exit 2 ;; esac
exit $FAILED
