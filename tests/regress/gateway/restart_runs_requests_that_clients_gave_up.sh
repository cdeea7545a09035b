#!/bin/bash
# Bug: W150
# State: mended
# Promised: a request that waits for a turn "is dropped if its client gives up and closes the connection meanwhile" (the gateway's LIMITS.md).
# It is in no view, so such a client finds no trace of it and sends it again. In a `restart`, a request whose client left within the last second
# goes to the new process, which takes the client for one that never meant to wait, and runs the request at once. The control has no restart.
. "$(dirname "$0")/../lib.sh"
up --own-backends 0 --pool-size 1 --query-nodes 0
q "$OLTP" -c "CREATE TABLE payments (id int, begun timestamptz DEFAULT now()); CREATE TABLE done ()" || exit 2
OLTP=$OLTP BIN=$BIN C=$DIR/c timeout 150 python3 - <<'P'
import os, subprocess, sys, threading, time
from wire import *
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
client = lambda: Client(E["OLTP"], timeout=60)
def keep_busy(it, done):
    try:
        while not done.is_set() and "CLOSED" not in it.ask(query(
            "DO $$BEGIN WHILE clock_timestamp() < now() + '1 s' AND NOT EXISTS (TABLE done) LOOP PERFORM pg_sleep(0.0005); END LOOP; END$$")): pass
    except OSError: pass
def attempt(restarts):
    done, gave_up = threading.Event(), []
    busy, payers = [client() for _ in range(60)], [client() for _ in range(200)]
    threads = [threading.Thread(target=keep_busy, args=[it, done], daemon=True) for it in busy]
    for it in threads: it.start()
    time.sleep(1)
    restart = subprocess.Popen([E["BIN"], "restart", "--dir", E["C"]] if restarts else ["sleep", "5"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    def pay(it, number):
        it.socket.settimeout(1.3)
        if it.ask(query(f"INSERT INTO payments VALUES ({number})")) == ["HANGS"]: gave_up.append((number, time.time()))
        it.socket.close()
    while restart.poll() is None and payers:
        threading.Thread(target=pay, args=[payers.pop(), len(payers)]).start(); time.sleep(0.2)
    assert payers and restart.wait() == 0
    time.sleep(3); done.set()
    for it in busy:
        try: it.socket.shutdown(2)
        except OSError: pass
    time.sleep(2)
    assert gave_up, "nothing queued"
    late = client().ask(query(f"""SELECT count(*) FROM payments JOIN (VALUES {str(gave_up)[1:-1]}) it (id, left_at) USING (id)
        WHERE extract(epoch FROM begun) > left_at + 0.1; DELETE FROM payments"""))[1]
    print("restart:" if restarts else "control:", len(gave_up), "clients gave up; begun after that:", late, flush=True)
    return late == "D:0"
sys.exit(2 if not attempt(False) else not attempt(True))
P
case $? in 0) ;; 1) bad "requests were begun, and committed, after their clients had given up" ;; *) exit 2 ;; esac
exit $FAILED
