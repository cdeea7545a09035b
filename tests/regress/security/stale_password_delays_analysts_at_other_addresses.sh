#!/bin/bash
# Bug: B231
# State: mended
# CI: no
# Promised: wrong passwords delay a role's logins only "from that address" (docs/security.md), and harm no other client (P64).
# A pool of 200 on 127.0.0.2 still has the old password. Through analysts_url, a client on 127.0.0.1 with the right one then waits too.
# Control: the same at the query node's own port.
. "$(dirname "$0")/../lib.sh"
up; role; ANALYSTS=$(st "s['analysts_url']")
URLS="$U_OLAP postgresql://u:p@${ANALYSTS#*@}" timeout 120 python3 -u - <<'P'
import functools, hashlib, os, socket, subprocess, sys, threading, time
from wire import Client
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
hashlib.pbkdf2_hmac = functools.cache(hashlib.pbkdf2_hmac)
socket.create_connection = functools.partial(socket.create_connection, source_address=("127.0.0.2", 0))
def gets_in(url):
    stop, refused = threading.Event(), []
    def retry():
        while not stop.wait(1):
            try: Client(url.replace(":p@", ":old@"), timeout=60)
            except OSError as error: refused.append(error)
    for _ in range(200): threading.Thread(target=retry, daemon=True).start()
    while len(refused) < 400: time.sleep(0.1)
    began = time.monotonic()
    said = subprocess.run(["psql", "-XAt", url, "-c", "SELECT 1"], env={**os.environ, "PGCONNECT_TIMEOUT": "10"}, capture_output=True, text=True)
    print(f"{time.monotonic() - began:.1f} s: {(said.stdout + said.stderr).strip()}"); stop.set()
    return said.returncode == 0
direct, through_gateway = os.environ["URLS"].split()
assert gets_in(direct)
os._exit(not gets_in(through_gateway))
P
