#!/bin/bash
# Bug: B193
# State: mended
# CI: no
# Promised: a statement that is cancelled stops, whatever it was doing.
# One query has "BEGIN; INSERT ... many rows; COMMIT". It is cancelled while it is parsed, and then waits for a lock for ever. No fault.
# Control: the same query with a comment before BEGIN. POSTGRES=18 tries that version.
. "$(dirname "$0")/../lib.sh"
up --postgres "${POSTGRES:-15}" --query-nodes 0
q "$OLTP" -c 'CREATE TABLE t (n int)' || exit 2
OLTP=$OLTP timeout 100 python3 - <<'P'
import os, sys
from wire import Client, query
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
admin, holder = (Client(os.environ["OLTP"], timeout=30) for _ in range(2))
holder.ask(query("BEGIN; LOCK t"))
def is_stopped(name, prefix):
    app = Client(os.environ["OLTP"], timeout=15, application_name=name)
    app.send(query(prefix + "BEGIN; INSERT INTO t VALUES " + "(1)," * 1000000 + "(1); COMMIT"))
    while "D:t" not in admin.ask(query(f"SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE application_name = '{name}' AND query ~ 'INSERT'")): pass
    said = app.until()
    print(name, *said, flush=True)
    return "E:57014" in said
if not is_stopped("control", "/* control */ "): sys.exit(2)
sys.exit(0 if is_stopped("batch", "") else 1)
P
case $? in 0) ;; 1) bad "a query that was cancelled still waits for its lock after 15 s" ;; *) exit 2 ;; esac
exit $FAILED
