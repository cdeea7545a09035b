#!/bin/bash
# Bug: B181
# State: open
# B181. A session that is idle after an unnamed statement of over 1 MB should live through a handover. The control's has half of that.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0
OLTP=$OLTP BIN=$BIN C=$DIR/c timeout 90 python3 - <<'P'
from wire import SYNC, run
import os, subprocess, sys, time
from wire import Client, query
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
control, session = Client(E["OLTP"], timeout=60), Client(E["OLTP"], timeout=60)
for it, length in (control, 1 << 19), (session, 1 << 21): assert "D:1" in it.ask(run("SELECT 1" + " " * length) + SYNC)
subprocess.run([E["BIN"], "handover", "--dir", E["C"]], capture_output=True, check=True)
assert "D:1" in control.ask(query("SELECT 1"))
print(answer := session.ask(query("SELECT 1")))
sys.exit("D:1" not in answer)
P
