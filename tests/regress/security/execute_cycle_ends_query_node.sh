#!/bin/bash
# Bug: C12
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"; up; role
# "What a role without grants does costs it its statement or its session". A statement that is prepared by Parse may itself be an
# EXECUTE. Two that execute each other get 54001 from PostgreSQL, which is the control. On the analytic endpoint they recurse until the
# stack overflows, and the query node's process ends with all its sessions.
cycle() { "$PY" - "$1" <<'PYTHON'
import sys, psycopg
session = psycopg.connect(sys.argv[1], autocommit=True).pgconn
session.prepare(b'q', b'SELECT 1'); session.prepare(b'p', b'EXECUTE q')
session.exec_(b'DEALLOCATE q'); session.prepare(b'q', b'EXECUTE p')
session.exec_(b"SET statement_timeout = '100s'")
print(session.exec_(b'EXECUTE p').error_message.decode().split('\n')[0])
PYTHON
}
echo "PostgreSQL: $(cycle "$U_OLTP")"; q "$OLTP" -c SELECT >/dev/null || exit 2
echo "the analytic endpoint: $(cycle "$U_OLAP")"
q "$OLAP" -c SELECT >/dev/null 2>&1 || bad "the node is gone: $(grep -h 'stack overflow' "$DIR"/c/logs/query*)"
exit $FAILED
