#!/bin/bash
# Bug: C32
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# P57, P86. In the middle of a transaction the machine of the backend's peer vanishes, just before a reply: a gateway's, or a direct client's.
# TCP sends no probes while that reply is unacknowledged. A direct client that is alive and does not read must keep its session meanwhile.
# It changes the firewall, so it runs only in a network namespace of its own, as `run` gives it.
[ "$(ip -o link show up | wc -l)" = 1 ] || exit 2
up --query-nodes 0 --own-backends 0
q "$OLTP" -c "CREATE TABLE t AS SELECT id, 0 AS n FROM generate_series(0, 1) id" || exit 2
"$PY" - "$OLTP" "$(tm status --json)" "$(st "n['gateway-1']['pids'][0]")" <<'PYTHON'
import json, os, psycopg, signal, subprocess, sys, time
# The port of the backend's own peer is in its title. inet_client_port() would give that of the gateway's client.
PEER = "substring(encode(pg_read_binary_file('/proc/self/cmdline'), 'escape') FROM '[(]([0-9]+)[)]')::int"
nodes = json.loads(sys.argv[2])["nodes"]
direct = next(node["url"] for node in nodes if node["state"] == "leading")
*holders, waiter, slow = (psycopg.connect(url, autocommit=True) for url in (sys.argv[1], direct, direct, direct))
rows = slow.cursor().stream("SELECT repeat('x', 1000) FROM generate_series(1, 100000)")
next(rows)
ports = [db.execute("BEGIN") and db.execute(f"UPDATE t SET n = 1 WHERE id = {i} RETURNING {PEER}").fetchone()[0] for i, db in enumerate(holders)]
for db in holders:
    db.pgconn.send_query(b"SELECT pg_sleep(2)")
time.sleep(0.5)
drops = "".join(f"tcp sport {port} drop; tcp dport {port} drop; " for port in ports)
subprocess.run(["nft", "-f", "-"], input=f"table inet gone {{ chain arriving {{ type filter hook input priority 0; {drops}}}; }}", text=True).returncode and sys.exit(2)
os.kill(int(sys.argv[3]), signal.SIGKILL)
began, locked = time.monotonic(), {0: "the gateway's", 1: "the direct client's"}
while locked and time.monotonic() < began + 100:
    for i, in waiter.execute("SELECT id FROM t FOR UPDATE SKIP LOCKED").fetchall():
        i in locked and print(f"{locked.pop(i)} row was free after {time.monotonic() - began:.0f} s")
    time.sleep(1)
locked and sys.exit(f"BAD: {' and '.join(locked.values())} row is still locked after 100 s")
time.sleep(max(0, began + 90 - time.monotonic()))
sum(1 for _ in rows) == 99999 or sys.exit("BAD: the slow reader lacks rows")
PYTHON
FAILED=$?
tm down --now >/dev/null 2>&1
exit $FAILED
