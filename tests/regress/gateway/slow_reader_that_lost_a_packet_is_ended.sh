#!/bin/bash
# Bug: B36
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# A client that is slow to read loses packets for two seconds, and then has no room for them, as on a machine that is short of memory.
# It answers each time that they are sent again, ever more seldom, and must keep its session. A peer that answers nothing is given up after 7 s here.
# It changes the firewall, so it runs only in a network namespace of its own, as `run` gives it.
[ "$(ip -o link show up | wc -l)" = 1 ] || exit 2
up --query-nodes 0 --primaries 1
"$PY" - "$(st "next(x['url'] for x in n.values() if x['state'] == 'leading')")" <<'PYTHON'
import os, psycopg, socket, subprocess, sys, time
db = psycopg.connect(sys.argv[1], autocommit=True)
db.execute("SET tcp_keepalives_idle = 2; SET tcp_keepalives_interval = 1; SET tcp_keepalives_count = 5")
twin = socket.socket(fileno=os.dup(db.fileno()))
rows = "SELECT repeat('x', 1000) FROM generate_series(1, %d);"
db.pgconn.send_query(f"{rows % 30} SELECT pg_sleep(2); {rows % 20000}".encode())
time.sleep(1)
nft = lambda rules: subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode and sys.exit(2)
nft(f"table inet loss {{ chain arriving {{ type filter hook input priority 0; tcp dport {twin.getsockname()[1]} drop; }}; }}")
twin.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
time.sleep(2)
nft("delete table inet loss")
time.sleep(40)
twin.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
*_, last = iter(db.pgconn.get_result, None)
last.ntuples == 20000 or sys.exit(f"BAD: the reader was ended: {last.error_message.decode()}")
PYTHON
