#!/bin/bash
# Bug: C36
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# A reader loses packets, recovers, loses more, stalls during a long statement, and reads again. It must keep its session.
# It changes the firewall, so it runs only in a network namespace of its own.
[ "$(ip -o link show up | wc -l)" = 1 ] || exit 2
up --query-nodes 0 --primaries 1
"$PY" - "$(st "next(x['url'] for x in n.values() if x['state'] == 'leading')")" <<'PYTHON'
import os, psycopg, socket, subprocess, sys, time
def case(early):
    db = psycopg.connect(sys.argv[1], autocommit=True)
    db.execute("SET tcp_keepalives_idle = 2; SET tcp_keepalives_interval = 1; SET tcp_keepalives_count = 5")
    twin = socket.socket(fileno=os.dup(db.fileno())); port = twin.getsockname()[1]
    nft = lambda r: subprocess.run(["nft", "-f", "-"], input=r, text=True, check=True)
    drop = lambda: nft(f"table inet l{port} {{ chain a {{ type filter hook input priority 0; tcp dport {port} drop; }}; }}")
    heal = lambda: nft(f"delete table inet l{port}")
    time.sleep(6)
    if early:
        db.pgconn.send_query(b"SELECT pg_sleep(1)"); time.sleep(.4); drop(); time.sleep(6); heal()
        list(iter(db.pgconn.get_result, None)); time.sleep(7); db.execute("SELECT 1")
    rows = "SELECT repeat('x', 1000) FROM generate_series(1, %d);"
    db.pgconn.send_query(f"{rows % 30} SELECT pg_sleep(2); {rows % 200} SELECT pg_sleep(41); {rows % 20000}".encode())
    time.sleep(1); drop(); twin.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048); time.sleep(5.5); heal()
    time.sleep(25.5)
    twin.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
    *_, last = iter(db.pgconn.get_result, None)
    last.ntuples == 20000 or sys.exit(f"BAD: the reader was ended: {last.error_message.decode()}")
case(early=True)
PYTHON
