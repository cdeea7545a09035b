#!/bin/bash
# Bug: C901
# State: open
# Cases: PG=15, PG=18
# Promised: what a role without grants does costs only it. What happens: it prepares a FETCH, the cursor ends with its transaction, and it asks for the
# statement's description. The backend dies of SIGSEGV, which ends the term, or the replica. The control: the same request while the cursor is open.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-15}" --query-nodes 0 --read-replicas 1 --set max_connections=100; role
"$PY" - "$OLTP" "$U_OLTP" "$(st "s['replica_url']")" <<'PYTHON'
import sys, psycopg
from wire import SYNC, Client, describe, parse, query
owners, users, replicas = sys.argv[1:]
def survives(owner, user, sql):
    bystander, client = psycopg.connect(owner), Client(user, timeout=30)
    bystander.execute("SELECT 1")
    client.ask(query("BEGIN; DECLARE c CURSOR FOR SELECT 1")), client.ask(parse("FETCH ALL c", "s") + SYNC), client.ask(query(sql))
    print(f"after {sql}:", *client.ask(describe("S", "s") + SYNC))
    try: return bystander.execute("SELECT pg_sleep(2)")
    except psycopg.Error as error: print(f"BAD: another role's transaction has ended: {str(error).splitlines()[0]}")
places = [(replicas, "postgresql://u:p@" + replicas.split("@")[1]), (owners, users)]
if not all(survives(*it, "SELECT 1") for it in places): sys.exit(2)
sys.exit(10 * (not all([survives(*it, "COMMIT") for it in places])))
PYTHON
case $? in 0) ;; 10) grep -H "signal 11" "$DIR"/c/logs/*.log | sed 's|.*/||'; exit 1 ;; *) exit 2 ;; esac
