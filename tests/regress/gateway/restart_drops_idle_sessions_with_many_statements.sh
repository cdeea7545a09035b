#!/bin/bash
# Bug: B158
# State: mended
# CI: no
# Promised: `restart` keeps sessions that are between transactions, with their state.
# 3,000 idle sessions have each prepared the same 320 queries on a wide table, as an ORM does. The gateway keeps one copy of those, but
# sends its new process one for each session. After 3 s it stops, and closes the rest. `restart` says that it kept them.
# On a busy machine, SESSIONS=2000 STATEMENTS=250 is enough.
. "$(dirname "$0")/../lib.sh"
ulimit -n "$(ulimit -Hn)"
up ${UP:-}
OLTP=$OLTP BIN=$BIN C=$DIR/c timeout 400 python3 - <<'P'
import os, subprocess, sys
from concurrent.futures import ThreadPoolExecutor
from wire import *
E = os.environ; SESSIONS, STATEMENTS = int(E.get("SESSIONS", 3000)), int(E.get("STATEMENTS", 320))
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
each = lambda f, all: list(ThreadPoolExecutor(3).map(f, all))
sessions = each(lambda _: Client(E["OLTP"], timeout=60), range(SESSIONS))
columns = [f"customer_attribute_{i}" for i in range(50)]
assert sessions[0].ask(query(f"CREATE TABLE orders({', '.join(it + ' int' for it in columns)})"))[0] == "C:CREATE TABLE"
def lost_in_restart(name):
    said = subprocess.run([E["BIN"], "restart", "--dir", E["C"]], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=True).stdout
    lost = each(lambda it: "D:1" in it.ask(query("SELECT 1")), sessions).count(False)
    print(f"{name}: {lost} of {SESSIONS} idle sessions lost; restart said {[it for it in said.splitlines() if 'gateway' in it]}", flush=True)
    return lost
if lost_in_restart("nothing prepared"): sys.exit(2)
request = b"".join(parse(f"SELECT {', '.join('o.' + it for it in columns)} FROM orders o LIMIT {i}", f"S_{i}") for i in range(STATEMENTS)) + SYNC
assert all(each(lambda it: it.ask(request) == ["1"] * STATEMENTS + ["Z:I"], sessions))
sys.exit(1 if lost_in_restart(f"{STATEMENTS} statements each") else 0)
P
case $? in 0) ;; 1) bad "restart ended idle sessions; expected none" ;; *) exit 2 ;; esac
exit $FAILED
