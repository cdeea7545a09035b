#!/bin/bash
# Bug: B903
# State: open
# CI: no, since it waits for minutes to show the bug
# Cases: PG=15, PG=18
# Promised: when a client's machine vanishes, its locks are free within 10 s. What happens: through a gateway they stay for a minute if the session is never pooled:
# under a connection limit or idle_session_timeout, or on a replication connection, as a subscriber's while it copies a table.
# The controls: a plain session, and the same three at the primary's own port.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/slots.sh"
small_up --set wal_level=logical --query-nodes 0
must "CREATE ROLE plain LOGIN PASSWORD 'p'" "CREATE ROLE limited LOGIN PASSWORD 'p' CONNECTION LIMIT 50" "CREATE ROLE timed LOGIN PASSWORD 'p'" \
    "ALTER ROLE timed SET idle_session_timeout = '1h'" "CREATE ROLE stream LOGIN PASSWORD 'p' REPLICATION"
nft 'table ip v { set cut { type inet_service; }; chain in { type filter hook input priority 0; tcp sport @cut drop; tcp dport @cut drop; }; }' || exit 2
"$PY" - "$OLTP" "$(st "n['$(leader)']['url']")" <<'PYTHON'
import os, subprocess, sys, time, psycopg
from concurrent.futures import ThreadPoolExecutor
from wire import Client, query
urls, roles = dict(zip(["gateway", "primary"], sys.argv[1:])), ["limited", "timed", "stream"]
def frees_locks(case):
    (role, place), table = case, "_".join(case)
    owner = psycopg.connect(urls["gateway"], autocommit=True)
    owner.execute(f"CREATE TABLE {table} AS SELECT 1 n; GRANT ALL ON {table} TO {role}; SET lock_timeout = '{os.environ.get('PATIENCE', 20)}s'")
    client = Client(f"postgresql://{role}:p@{urls[place].split('@')[1]}", timeout=30, **{"replication": "database"} if role == "stream" else {})
    assert client.ask(query(f"BEGIN; UPDATE {table} SET n = 2"))[-1] == "Z:T"
    time.sleep(0.5)
    subprocess.run(["nft", f"add element ip v cut {{ {client.socket.getsockname()[1]} }}"], check=True)
    began = time.monotonic()
    try: is_free = bool(owner.execute(f"UPDATE {table} SET n = 3"))
    except psycopg.errors.LockNotAvailable: is_free = False
    print(f"{role} at the {place}: its row is {'free' if is_free else 'still locked'} after {time.monotonic() - began:.0f} s\n", end="")
    return is_free
with ThreadPoolExecutor(4) as pool:
    if not all(pool.map(frees_locks, [("plain", "gateway"), *((it, "primary") for it in roles)])): sys.exit(2)
    sys.exit(10 * (not all(pool.map(frees_locks, [(it, "gateway") for it in roles]))))
PYTHON
case $? in 0) ;; 10) bad "a vanished client keeps its locks" ;; *) exit 2 ;; esac
exit $FAILED
