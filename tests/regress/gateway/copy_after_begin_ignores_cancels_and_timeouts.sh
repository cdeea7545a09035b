#!/bin/bash
# Bug: B192
# State: mended
# CI: no
# Promised: a cancel stops its statement, and the primary behaves as PostgreSQL does.
# One query has "BEGIN; TRUNCATE t; COPY t FROM STDIN; COMMIT", as psql -c sends it. In the middle of the COPY it is cancelled,
# or its statement_timeout ends. The COPY goes on, and the transaction commits. No fault.
# Control: the same query with a comment before BEGIN. POSTGRES=18 tries that version.
. "$(dirname "$0")/../lib.sh"
up --postgres "${POSTGRES:-15}" --query-nodes 0
OLTP=$OLTP timeout 100 python3 - <<'P'
import os, sys, time
from wire import Client, message, query
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
admin = Client(os.environ["OLTP"], timeout=30)
COPYING = "FROM pg_stat_progress_copy WHERE tuples_processed > 0"
def is_stopped(prefix, how):
    admin.ask(query("DROP TABLE IF EXISTS t; CREATE TABLE t AS SELECT 'old' AS v"))
    app = Client(os.environ["OLTP"], timeout=30)
    if how == "statement_timeout": app.ask(query("SET statement_timeout = '2s'"))
    assert app.ask(query(prefix + "BEGIN; TRUNCATE t; COPY t FROM STDIN; COMMIT"), "GZ")[-1] == "G"
    app.send(message(b"d", b"new\n" * 2000))
    if how == "statement_timeout": time.sleep(2.5)
    else:
        while "D:1" not in admin.ask(query(f"SELECT 1 {COPYING}")): time.sleep(0.05)
    if how == "cancel": app.cancel()
    if how == "pg_cancel_backend": assert "D:t" in admin.ask(query(f"SELECT pg_cancel_backend(pid) {COPYING}"))
    for _ in range(5):
        time.sleep(0.2)
        app.send(message(b"d", b"new\n"))
    said = app.ask(message(b"c")) + app.ask(query("ROLLBACK"))
    rows = admin.ask(query("SELECT v, count(*) FROM t GROUP BY v"))[1]
    print(f"{prefix}{how}: {' '.join(said)}; the table has {rows[2:]}", flush=True)
    return "E:57014" in said and rows == "D:old|1"
WAYS = ["cancel", "pg_cancel_backend", "statement_timeout"]
if not all([is_stopped("/* control */ ", how) for how in WAYS]): sys.exit(2)
sys.exit(0 if all([is_stopped("", how) for how in WAYS]) else 1)
P
case $? in 0) ;; 1) bad "a COPY that was cancelled or timed out went on, and its transaction committed" ;; *) exit 2 ;; esac
exit $FAILED
