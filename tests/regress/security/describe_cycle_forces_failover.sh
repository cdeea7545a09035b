#!/bin/bash
# Bug: C18
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"; up; role
# "What a role without grants does costs it its statement or its session". Five short messages from such a role crash the primary:
# two prepared statements that EXECUTE each other, and a Describe. The defect is PostgreSQL's own (15.20 recurses without a check of
# the stack), but here it is a failover for all. The shim could refuse an EXECUTE of a statement that is itself an EXECUTE.
describe() { "$PY" - "$U_OLTP" "$1" <<'PYTHON'
import sys, psycopg
session = psycopg.connect(sys.argv[1], autocommit=True).pgconn
session.prepare(b'q', b'SELECT 1'); session.prepare(b'p', b'EXECUTE q')
session.exec_(b'DEALLOCATE q'); session.prepare(b'q', sys.argv[2].encode())
print(f'with q as {sys.argv[2]}:', session.describe_prepared(b'p').error_message.decode().split('\n')[0] or 'described')
PYTHON
sleep 4; }
term=$(st "s['term']")
describe "SELECT 2"; [ "$(st "s['term']")" = "$term" ] || exit 2
describe "EXECUTE p"; [ "$(st "s['term']")" = "$term" ] || bad "a failover: $(grep -ah 'terminated by' "$DIR"/c/logs/primary* | cut -c1-200)"
exit $FAILED
