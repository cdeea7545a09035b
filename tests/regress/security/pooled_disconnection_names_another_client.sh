#!/bin/bash
# Bug: B777
# State: open
# Promised: the logs go by the client's own address (docs/security.md), and a pooled session differs only as crates/oltp/gateway/LIMITS.md lists.
# What happens: under `log_disconnections` a pooled session's end is not logged. A line is written when a backend ends, and names the client that used
# it last. So the audit log says that clients have left which are still at work, and omits those that have left. The control: the first 32 sessions.
. "$(dirname "$0")/../lib.sh"
up --set log_disconnections=on; role
PYTHONPATH=$PYTHONPATH:$(dirname "$0") python3 - "$U_OLTP" "$DIR/c/logs" <<'PY'
import glob, re, sys, time
from from_address import log_in
from wire import message, query

url, logs = sys.argv[1:]
def logged(): return {host for name in glob.glob(logs + "/*") for host in re.findall(r"disconnect.*?(127\.0\.[56]\.\d+)", open(name, errors="replace").read())}
def works(client): return client.ask(query("SELECT 1"))[-1] == "Z:I"

def run(network, count):
    """Every fourth leaves, after all have worked. Gives the sessions that stay, the ends that are not logged, and those that are falsely."""
    clients = {f"{network}.{n}": log_in(url, f"{network}.{n}") for n in range(1, count + 1)}
    assert all(works(it) for _ in range(3) for it in clients.values())
    gone = set(list(clients)[::4])
    for address in gone: leaving = clients.pop(address); leaving.send(message(b"X")); leaving.socket.close()
    time.sleep(14)
    named = logged()
    assert all(map(works, clients.values()))
    return clients, gone - named, named & set(clients)

try:
    own, missing, false = run("127.0.5", 32)
    assert not missing and not false, (missing, false)
    print("control: of 32 sessions with backends of their own, just the 8 that left are logged")
    more = [log_in(url, "127.0.7.1") for _ in range(8)]
    pooled, missing, false = run("127.0.6", 100)
except (AssertionError, OSError) as why: print("not set up:", repr(why)); sys.exit(2)
print(f"{'BAD: ' * bool(missing or false)}of 100 pooled sessions 25 left. {len(missing)} of those are not logged, and {len(false)} that go on working are logged as disconnected")
sys.exit(bool(missing or false))
PY
