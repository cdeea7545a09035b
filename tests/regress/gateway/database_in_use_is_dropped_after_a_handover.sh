#!/bin/bash
# Bug: B159
# State: mended
# CI: no
# Promised: the transaction endpoint is stock PostgreSQL, which refuses to drop a database that has sessions (55006) unless given FORCE.
# After a handover, a restart or a failover, idle sessions have no backend. pg_stat_activity lists them, but a plain DROP DATABASE succeeds.
. "$(dirname "$0")/../lib.sh"
up ${UP:-}
q "$OLTP" -c 'CREATE DATABASE shop' || exit 2
OLTP=$OLTP BIN=$BIN C=$DIR/c timeout 100 python3 - <<'P'
import os, subprocess, sys, time
from wire import *
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
app = Client(E["OLTP"].rsplit("/", 1)[0] + "/shop", timeout=30)
assert app.ask(query("CREATE TABLE t AS SELECT 1"))[0] == "C:SELECT 1"
def is_refused(name):
    admin = Client(E["OLTP"], timeout=60)
    listed = admin.ask(query("SELECT count(*) FROM pg_stat_activity WHERE datname = 'shop' AND backend_type = 'client backend'"))[1]
    answer = admin.ask(query("DROP DATABASE shop"))[0]
    print(f"{name}: {listed[2:]} session listed; DROP DATABASE gives {answer}; the session then gets {app.ask(query('TABLE t'))}", flush=True)
    return answer == "E:55006"
if not is_refused("before"): sys.exit(2)
subprocess.run([E["BIN"], "handover", "--dir", E["C"]], capture_output=True, check=True); time.sleep(5)
sys.exit(0 if is_refused("after a handover") else 1)
P
case $? in 0) ;; 1) bad "a database that is in use was dropped without FORCE; expected 55006" ;; *) exit 2 ;; esac
exit $FAILED
