#!/bin/bash
# Bug: C36
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# C36. A peer hears nothing any more, but what it sends still arrives. Its own retransmissions, each just after the backend's, passed for answers.
up --primaries 1 --query-nodes 0
URL=$(tm status --json | python3 -c 'import json, sys; print(*[n["url"] for n in json.load(sys.stdin)["nodes"] if n["name"] == "primary-1"])') || exit 2
"$(dirname "$0")/../python" - "$URL" <<'END'
import ctypes, os, socket, struct, sys, time, psycopg
waiter, holder = (psycopg.connect(sys.argv[1], autocommit=True, sslmode="disable") for _ in range(2))
holder.execute("SET tcp_keepalives_idle = 2; SET tcp_keepalives_interval = 1; SET tcp_keepalives_count = 5")
twin, drop = socket.socket(fileno=os.dup(holder.fileno())), ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
twin.setsockopt(socket.SOL_SOCKET, 26, struct.pack("HP", 1, ctypes.addressof(drop)))
twin.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)
holder.pgconn.send_query(b"SELECT pg_advisory_lock(1)")
while not waiter.execute("SELECT FROM pg_locks WHERE locktype = 'advisory'").rowcount:
    time.sleep(0.01)
waiter.execute("SET lock_timeout = '60s'")
try:
    waiter.execute("SELECT pg_advisory_lock(1)")
except psycopg.errors.LockNotAvailable:
    sys.exit("BAD: the lock is still held after a minute")
END
