#!/bin/bash
# Bug: B215
# State: mended
# CI: no
# Promised: a cancel stops its own statement (P58), and pg_stat_activity "lists every pooled session" (the gateway's LIMITS.md).
# In a `restart`, a session that has left the old process and is not yet in the new one's directory is in neither. Its cancel is answered
# and dropped, so the statement commits, and the view lacks it. The control is a handover under the same load.
# Race: the view must be read while a session is on its way.
. "$(dirname "$0")/../lib.sh"
ulimit -n 8192; up --query-nodes 0
q "$OLTP" -c "CREATE TABLE t ()" || exit 2
OLTP=$OLTP BIN=$BIN C=$DIR/c timeout 200 python3 - <<'P'
import functools, hashlib, os, random, subprocess, sys, threading, time
from wire import *
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
hashlib.pbkdf2_hmac = functools.cache(hashlib.pbkdf2_hmac)
client = lambda **it: Client(E["OLTP"], timeout=40, **it)
lost, missing = [], [0]
def cancel(it):
    while True:
        it.send(query("INSERT INTO t SELECT FROM pg_sleep(2.5)")); time.sleep(random.uniform(0.05, 0.15)); it.cancel()
        if "C:INSERT 0 1" in it.until(): lost.append(1)
def watch(it):
    while True:
        missing.append(len(idle) - int(it.ask(query("SELECT count(DISTINCT pid) FROM pg_stat_activity WHERE application_name = 'idle'"))[1][2:]))
        time.sleep(0.01)
cancellers, idle = [client() for _ in range(60)], [client(application_name="idle") for _ in range(1500)]
for task, it in [(cancel, it) for it in cancellers] + [(watch, client())]: threading.Thread(target=task, args=[it], daemon=True).start()
def behaves(command):
    subprocess.run([E["BIN"], command, "--dir", E["C"]], capture_output=True, check=True); time.sleep(3)
    print(f"{command}: {len(lost)} cancels lost, up to {max(missing)} sessions not listed", flush=True)
    return not lost and not max(missing)
os._exit(2 if not behaves("handover") else not all(behaves("restart") for _ in range(5)))
P
case $? in 0) ;; 1) bad "sessions could not be found as they moved" ;; *) exit 2 ;; esac
exit $FAILED
