#!/bin/bash
# Bug: C31
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# P57: "A connection to a backend that dies silently ends its session and frees its locks". In the middle of a transaction, a firewall answers
# the gateway with a reset, and tells the primary nothing. The session ends, but its backend keeps the row. CONTROL=1 closes the session instead.
# It changes the firewall, so it runs only in a network namespace of its own, as `run` gives it.
# Cases: OWN=0, OWN=32
[ "$(ip -o link show up | wc -l)" = 1 ] || exit 2
up --query-nodes 0 --own-backends "${OWN:-0}"
q "$OLTP" -c "CREATE TABLE t AS SELECT 0 AS n" || exit 2
"$PY" - "$OLTP" <<'PYTHON'
import os, psycopg, subprocess, sys, time
# The port of the backend's own peer is in its title. inet_client_port() would give that of the gateway's client.
PEER = "substring(encode(pg_read_binary_file('/proc/self/cmdline'), 'escape') FROM '[(]([0-9]+)[)]')::int"
holder, waiter = (psycopg.connect(sys.argv[1], autocommit=True) for _ in range(2))
holder.execute("BEGIN; UPDATE t SET n = 1")
port = holder.execute(f"SELECT {PEER}").fetchone()[0]
time.sleep(2)  # Or the primary sends its last reply again, and learns of the reset.
rules = f"table inet once {{ chain arriving {{ type filter hook input priority 0; tcp sport {port} reject with tcp reset; }}; }}"
subprocess.run(["nft", "-f", "-"], input=rules if "CONTROL" not in os.environ else "table inet once", text=True).returncode and sys.exit(2)
try:
    holder.close() if "CONTROL" in os.environ else holder.execute("SELECT 1") and sys.exit(2)
except psycopg.Error as error:
    print("the session has ended:", str(error).splitlines()[0])
subprocess.run("nft delete table inet once".split()).returncode and sys.exit(2)
began = time.monotonic()
try:
    waiter.execute("SET lock_timeout = '100s'; UPDATE t SET n = 2")
except psycopg.errors.LockNotAvailable:
    sys.exit("BAD: its row is still locked after 100 s")
print(f"its row was free after {time.monotonic() - began:.0f} s")
PYTHON
FAILED=$?
tm down --now >/dev/null 2>&1
exit $FAILED
