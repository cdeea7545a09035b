#!/bin/bash
# Bug: B291
# State: open
# Race: only Linux 6.15 and later have the bound.
# Promised: a session that holds no lock outlasts a break of 20 s, and a slow reader is not ended. A reader whose kernel has had to drop bytes that it had asked for
# is ended by a break of 8 s: TCP gives such a peer twice the longest pause, which the watch has lowered to 2 s. The control is SHRINK=0.
. "$(dirname "$0")/../lib.sh"
[ "$(ip -o link show up | wc -l)" = 1 ] || exit 2
up; "$PY" - "$OLTP" "$OLAP" <<'PYTHON'
import os, psycopg, socket, subprocess, sys, time
def nft(rule: str) -> None: subprocess.run(["nft", rule], check=True)
ended = 0
for name, url in zip(["transaction", "analytic"], sys.argv[1:]):
    db = psycopg.connect(url, autocommit=True); twin = socket.socket(fileno=os.dup(db.fileno())); port, far = twin.getsockname()[1], twin.getpeername()[1]
    if os.environ.get("SHRINK") != "0": twin.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
    db.pgconn.send_query(b"SELECT repeat('x', 500) FROM generate_series(1, 60000)"); time.sleep(12)
    nft(f"add table inet f; add chain inet f i {{ type filter hook input priority 0; }}; add rule inet f i tcp sport {far} tcp dport {port} drop")
    time.sleep(int(os.environ.get("BREAK", 8))); nft("delete table inet f"); time.sleep(4)
    is_there = subprocess.check_output(["ss", "-Htn", "state", "established", f"( sport = {far} and dport = {port} )"]).strip()
    if not is_there: ended += 1; print(f"BAD: the {name} endpoint has ended the reader")
sys.exit(10 if ended else 0)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
