#!/bin/bash
# Bug: U7
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# docs/limits.md: a session whose connection to its backend dies without a reset ends "about 3 s after new connections work". A login in the
# middle of its password exchange is not watched, and gets no answer. An error or a session would be right. It changes the routes, so
# it runs only in a network namespace of its own, as `run` gives it.
[ "$(ip -o link show up | wc -l)" = 1 ] || exit 2
up --query-nodes 0; role
ip rule add pref 100 lookup local && ip rule del pref 0 || exit 2
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
OLTP=$OLTP DIRECT=$DIRECT timeout 60 "$PY" - <<'PY'
import os, socket, struct, subprocess, sys, urllib.parse, psycopg
gateway, primary = (urllib.parse.urlparse(os.environ[k]).port for k in ("OLTP", "DIRECT"))
def ports():
    listed = subprocess.check_output(["ss", "-Htn", f"dport = :{primary}"], text=True)
    return {line.split()[3].rsplit(":")[-1] for line in listed.splitlines()}
framed = lambda body: struct.pack("!i", len(body) + 4) + body
before = ports()
client = socket.create_connection(("127.0.0.1", gateway), timeout=25)
client.sendall(framed(b"\0\3\0\0user\0u\0database\0postgres\0\0"))
if b"SCRAM" not in client.recv(1000) or not (dead := ports() - before): sys.exit(2)
for port in dead:
    for end in "sport", "dport": subprocess.check_call(["ip", "rule", "add", "pref", "50", "ipproto", "tcp", end, port, "blackhole"])
first = b"n,,n=,r=rOprNGfwEbeRWgbNEkqO"
client.sendall(b"p" + framed(b"SCRAM-SHA-256\0" + struct.pack("!i", len(first)) + first))
psycopg.connect(os.environ["OLTP"]).execute("SELECT 1")
try: print("the login got", client.recv(1000)[:100])
except TimeoutError: sys.exit(3)
PY
case $? in 0) ;; 3) bad "new connections work, but for 25 s the login got neither an answer nor an error";; *) exit 2;; esac
exit $FAILED
