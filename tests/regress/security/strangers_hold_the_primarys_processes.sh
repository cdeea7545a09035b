#!/bin/bash
# Bug: B14
# State: open
# B14. Each connection to a primary's own port is a process, though it has said nothing.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0
read -r PRIMARY POSTMASTER < <(st "*next((x['url'], x['pids'][-1]) for x in n.values() if x['state'] == 'leading')")
PRIMARY=$PRIMARY POSTMASTER=$POSTMASTER timeout 90 python3 - <<'P'
import socket
import os, subprocess, sys, time
from wire import Client, query
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
address = Client(E["PRIMARY"], timeout=60).address
silent = [socket.create_connection(address) for _ in range(100)]
# This is accepted after them.
Client(E["PRIMARY"], timeout=60)
print(count := int(subprocess.check_output(["pgrep", "-cP", E["POSTMASTER"]])), "processes")
sys.exit(count >= len(silent))
P
