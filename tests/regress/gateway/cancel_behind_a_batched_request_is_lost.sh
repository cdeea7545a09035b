#!/bin/bash
# Bug: B770
# State: open
# Race: the cancel must come in the first request's first 10 ms in the gateway's queue
# Promised (docs/limits.md): a pooled session gets only answers that a backend of its own could give, and a cancel stops its own statement.
# What happens: on a busy pool a client sends a short request, then an INSERT of 0.2 s without waiting, then a cancel. The first is
# answered from a batch, which throws the cancel away, and the INSERT commits. The controls are a session with a backend of its own,
# which loses a cancel only if that meets the very moment between the two, and a pooled one that sends only the INSERT.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0 --own-backends 0 --pool-size 1 --set shared_buffers=128MB; q "$OLTP" -c "CREATE TABLE t (n int)" || exit 2
PYTHONPATH=$HERE/lib python3 - "$OLTP" <<'P'
import collections, multiprocessing, os, select, socket, struct, sys, time
from plain import Client, query
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
url, end = sys.argv[1], time.time() + 60
def crowd():
    clients = {c.socket: c for c in [Client(url) for _ in range(12)]}; request = query("SELECT count(*) FROM generate_series(1, 3000)")
    for c in clients.values(): c.send(request)
    while time.time() < end:
        for it in select.select(list(clients), [], [], 1)[0]: clients[it].reply(); clients[it].send(request)
def is_lost(c, first):
    for _ in range(5): c.rows("SELECT 1")
    with socket.create_connection(c.address) as side:
        time.sleep(.003)
        if first: c.send(query(first)); time.sleep(.001)
        c.send(query("INSERT INTO t SELECT 1 FROM pg_sleep(0.2)")); time.sleep(.003)
        side.sendall(struct.pack("!II", 8 + len(c.key), 80877102) + c.key); side.recv(1)
    return not any([c.reply().error for _ in range(2 if first else 1)])
multiprocessing.get_context("fork").Process(target=crowd, daemon=True).start(); time.sleep(2)
pooled, own, lost, trials = Client(url), Client(url), collections.Counter(), 0
own.rows("SELECT pg_backend_pid()")
while time.time() < end - 1:
    trials += 1
    for name, c, first in ("pooled", pooled, "SELECT 1"), ("own", own, "SELECT 1"), ("alone", pooled, None): lost[name] += is_lost(c, first)
print(f"Cancels lost in {trials} trials of each: {dict(lost)}")
sys.exit(lost["pooled"] >= 8 + 3 * (lost["own"] + lost["alone"]))
P
