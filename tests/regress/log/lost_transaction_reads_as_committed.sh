#!/bin/bash
# Bug: W30
# State: mended
. "$(dirname "$0")/../lib.sh"
# A client whose COMMIT ends with 08007 is told "Reconnect, and check whether it did". PostgreSQL's way to check is
# pg_xact_status of the id that it read before. But an id can leave in a reply before the log has it, so the next primary gives it
# out again, and the lost transaction reads as "committed". Stock PostgreSQL can do this after a crash too; for sequences, the gate
# prevents it. Right: "aborted", or an error. CONTROL=1 reads the id after the INSERT, which does put it in the log.
up
"$PY" - "$OLTP" "${CONTROL:-}" <<'PY' || FAILED=1
import os, psycopg, signal, sys, time
url, control = sys.argv[1:]
def connect():
    for attempt in range(60):
        try: return psycopg.connect(url, autocommit=True)
        except psycopg.OperationalError: time.sleep(1)
    sys.exit(2)
client = connect()
client.execute("CREATE TABLE booking (who text)")
backend = client.execute("SELECT pg_backend_pid()").fetchone()[0]
client.execute("BEGIN")
if control: client.execute("INSERT INTO booking VALUES ('lost')")
xid = client.execute("SELECT pg_current_xact_id()::text").fetchone()[0]
if not control: client.execute("INSERT INTO booking VALUES ('lost')")
os.kill(backend, signal.SIGKILL)  # The primary dies as the COMMIT is on its way.
try: client.execute("COMMIT"); sys.exit(2)
except psycopg.OperationalError: print(f"the outcome of transaction {xid} is unknown to its client")
time.sleep(2)
other = connect()
for n in range(5): other.execute("INSERT INTO booking VALUES ('another')")
rows = other.execute("SELECT count(*) FROM booking WHERE who = 'lost'").fetchone()[0]
try: status = other.execute("SELECT pg_xact_status(%s::xid8)", (xid,)).fetchone()[0]
except psycopg.Error as error: status = str(error)
print(f"pg_xact_status says: {status}; its rows: {rows}")
if (status == "committed") != (rows == 1): sys.exit("BAD: the client is told that a lost transaction has committed")
PY
exit $FAILED
