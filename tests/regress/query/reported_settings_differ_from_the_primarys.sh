#!/bin/bash
# Bug: W265
# State: mended
# Cases: VERSION=15, VERSION=18
# A pooler keeps its clients' settings apart by what the server reports. So analysts must be told of the settings that the primary tells of,
# at the login and after each change. Only the values that describe the server may differ.
. "$(dirname "$0")/../lib.sh"
up --postgres "${VERSION:-18}"
q "$OLTP" -c "CREATE ROLE guest" || exit 2
python3 - "$OLTP" "$OLAP" <<'PYTHON'
import sys
from wire import Client, query
OF_THE_SERVER = ["server_version", "in_hot_standby", "default_transaction_read_only"]
CHANGES = [("search_path", 'north, "South Pole"', "south"), ("search_path", "''", '"$user", public'), ("search_path", "'a, b'", "A,b"),
    ("scram_iterations", "5000", "0"), ("TimeZone", "'asia/tokyo'", "Europe/Paris"), ("DateStyle", "sql, dmy", "german"),
    ("IntervalStyle", "iso_8601", "sql_standard"), ("application_name", "report", "export"), ("client_encoding", "latin1", "utf8"), ("role", "guest", "none")]
STEPS = """{set} | {set} | RESET {name} | {config}, false) | RESET ALL | {set} | DISCARD ALL | {config}, true) | {local}
    | BEGIN | {local} | COMMIT | BEGIN | {set} | ROLLBACK | BEGIN | {set} | {config}, true) | COMMIT | SET {name} TO DEFAULT
    | BEGIN | {set} | SAVEPOINT a | {config}, false) | ROLLBACK TO a | RESET {name} | SELECT 1/0 | ROLLBACK TO a | SELECT 1/0 | ROLLBACK
    | {set}; SELECT 1/0 | {set}; RESET {name} | {set} | BEGIN | RESET ALL | ROLLBACK | DISCARD ALL"""
def greeting(client: Client) -> dict[str, str]:
    told = (body.decode().split("\0") for kind, body in client.greeting if kind == b"S")
    return {name: "" if name in OF_THE_SERVER else value for name, value, _ in told}
def compare(what: str, right: object, got: object) -> bool:
    if right != got: print(f"BAD: {what}: PostgreSQL {right}, analysts {got}")
    return right == got
outcomes = []
for login in [{}, {"options": "-c search_path=east,west", "TimeZone": "America/Lima", "application_name": "first"}]:
    clients = [Client(url, timeout=60, **login) for url in sys.argv[1:]]
    if "TimeZone" not in greeting(clients[0]): sys.exit(2)
    outcomes.append(compare("the greeting", *map(greeting, clients)))
    for name, value, other in CHANGES:
        words = {"name": name, "set": f"SET {name} = {value}", "local": f"SET LOCAL {name} = {value}", "config": f"SELECT set_config('{name}', '{other}'"}
        for step in STEPS.format(**words).split("|"):
            outcomes.append(compare(f"{name}: {step.strip()}", *(sorted(it for it in client.ask(query(step)) if it[0] in "SE") for client in clients)))
sys.exit(0 if all(outcomes) else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
