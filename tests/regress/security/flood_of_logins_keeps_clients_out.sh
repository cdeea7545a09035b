#!/bin/bash
# Bug: B14
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"; up --query-nodes 0
# docs/security.md: new connections "get in at the rate at which the lobby turns over: about a thousand a second". The gateway's 256 logins
# turn over 51 a second, and the newest go first. So while 200 strangers a second name a user and go silent, most honest clients never get a place.
ulimit -n 10000 || exit 2
"$PY" - "$OLTP" "${PORT:-7400}" <<'PYTHON' || FAILED=$?
import os, socket, struct, sys, threading, time, psycopg
from concurrent.futures import ThreadPoolExecutor
def log_in(delay):
    time.sleep(delay)
    try: psycopg.connect(sys.argv[1], connect_timeout=15).close(); return True
    except psycopg.Error: return False
def flood():
    body, strangers = struct.pack('!I', 3 << 16) + b'user\0nobody\0\0', []
    while True:
        strangers.append(socket.create_connection(('127.0.0.1', int(sys.argv[2])))); strangers[-1].sendall(struct.pack('!I', 4 + len(body)) + body)
        time.sleep(.005)
if not log_in(0): sys.exit(2)
threading.Thread(target=flood, daemon=True).start()
with ThreadPoolExecutor(9) as pool: admitted = sum(pool.map(log_in, range(3, 12)))
print(f'{admitted} of nine honest clients logged in within 15 s', flush=True)
os._exit(admitted < 9)
PYTHON
exit $FAILED
