#!/bin/bash
# Bug: U5
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# docs/security.md names ALTER ROLE ... CONNECTION LIMIT as the remedy against a role that takes every connection. But (1) the analytic endpoint
# does not apply it, and (2) sessions that were pooled when it was set do not count, so the role gets more. PostgreSQL refuses with 53300.
up --own-backends 0 --pool-size 1; role
OLTP=$OLTP U_OLTP=$U_OLTP U_OLAP=$U_OLAP timeout 60 "$PY" - <<'PY'
import os, sys, psycopg
connect = lambda k: psycopg.connect(os.environ[k], autocommit=True, prepare_threshold=None)
def admitted(url, wanted):
    sessions = []
    try:
        for _ in range(wanted): session = connect(url); session.execute("SELECT 1"); sessions.append(session)
    except psycopg.OperationalError as error:
        if "too many" not in str(error): raise
    return sessions
earlier = admitted('U_OLTP', 60)
connect('OLTP').execute("ALTER ROLE u CONNECTION LIMIT 50")
later, analytic = admitted('U_OLTP', 10), admitted('U_OLAP', 60)
print(f"(1) with a limit of 50, the analytic endpoint let in {len(analytic)} of 60")
print(f"(2) beside {len(earlier)} that were open, the gateway let in {len(later)} more")
sys.exit(3 if len(analytic) > 50 or later else 0)
PY
case $? in 0) ;; 3) bad "a role was let in beyond its connection limit";; *) exit 2;; esac
exit $FAILED
