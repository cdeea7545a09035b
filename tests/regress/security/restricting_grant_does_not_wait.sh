#!/bin/bash
# Bug: S23
# State: mended
# Promised: no query node honours a right once the statement that withdrew it has returned (P188).
# Happens: GRANT of a role that has a restrictive policy takes rows away, and does not wait for the query nodes. One that is behind still shows them at `available`.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" <<'SQL' || exit 2
CREATE ROLE contractor; CREATE TABLE doc AS SELECT * FROM (VALUES ('open'), ('secret')) v (level); GRANT SELECT ON doc TO u;
ALTER TABLE doc ENABLE ROW LEVEL SECURITY; CREATE POLICY everyone ON doc USING (true);
CREATE POLICY contractors ON doc AS RESTRICTIVE TO contractor USING (level = 'open');
SQL
PAGESERVERS=$(st "*(x['pids'][0] for x in n.values() if x['role'] == 'pageserver')")
also_stop() { kill -CONT $PAGESERVERS; }
python3 - "$OLTP" "$U_OLAP" $PAGESERVERS <<'PY'
import os, signal, sys, wire
admin, reader = wire.Client(sys.argv[1], timeout=5), wire.Client(sys.argv[2], timeout=30)
def send(number): [os.kill(int(it), number) for it in sys.argv[3:]]
def sees(at): return "D:secret" in reader.ask(wire.query(f"SET tidemark.read_at = {at}; SELECT level FROM doc"))
def is_honoured_after(statement, undo):
    for it in statement, undo: admin.ask(wire.query(it))  # The primary then has the pages that it needs.
    if not sees("latest"): sys.exit(2)
    send(signal.SIGSTOP)
    has_returned = "HANGS" not in admin.ask(wire.query(statement)); is_seen = sees("available")
    send(signal.SIGCONT)
    if not has_returned and "HANGS" in admin.until() or sees("latest"): sys.exit(2)
    admin.ask(wire.query(undo))
    return has_returned and is_seen
if is_honoured_after("ALTER POLICY contractors ON doc TO contractor, u", "ALTER POLICY contractors ON doc TO contractor"): sys.exit(2)
if is_honoured_after("GRANT contractor TO u", "REVOKE contractor FROM u"): sys.exit("BAD: the secret row was read after GRANT contractor TO u had returned")
PY
FAILED=$?
exit $FAILED
