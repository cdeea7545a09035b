#!/bin/bash
# Bug: W265
# State: mended
# PostgreSQL 18 tells its client of each change of search_path, and a pooler relies on that to keep tenants apart. The analytic endpoint does not.
# Two clients share one connection by a pooler's rule: give each the values that were reported for it. The control is the transaction endpoint.
. "$(dirname "$0")/../lib.sh"
up --postgres 18
q "$OLTP" -c "CREATE SCHEMA north; CREATE SCHEMA south; CREATE TABLE north.invoice AS SELECT 'north' AS whose; CREATE TABLE south.invoice AS SELECT 'south' AS whose" || exit 2
python3 - "$OLTP" "$OLAP" <<'PYTHON'
import sys
from wire import Client, query
def what_north_reads(url):
    server = Client(url, timeout=30)
    now = dict(body.decode().split("\0")[:2] for kind, body in server.greeting if kind == b"S")
    clients = {"north": dict(now), "south": dict(now)}
    def ask(sql):
        answer = server.ask(query(sql))
        now.update(it[2:].split("=", 1) for it in answer if it.startswith("S:"))
        return answer
    def turn(client, sql):
        for name, value in clients[client].items():
            if now[name] != value: ask(f"SELECT set_config('{name}', '{value}', false)")
        answer = ask(sql); clients[client] = dict(now)
        return [it[2:] for it in answer if it[0] in "DE"]
    turn("north", "SET search_path = north"); turn("south", "SET search_path = south")
    return turn("north", "SELECT whose FROM invoice")
if what_north_reads(sys.argv[1]) != ["north"]: sys.exit(2)
if (got := what_north_reads(sys.argv[2])) != ["north"]: print(f"BAD: the client that chose north reads {got}"); sys.exit(10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
