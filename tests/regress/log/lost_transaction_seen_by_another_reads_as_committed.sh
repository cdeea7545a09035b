#!/bin/bash
# Bug: W30
# State: mended
. "$(dirname "$0")/../lib.sh"
# W30. The id of a transaction that has logged nothing can be read by another session, and the next primary gives it
# out again. Right: "aborted", or an error.
up
"$PY" - "$OLTP" <<'PY'
import os, psycopg, signal, sys, time
def connect():
    for attempt in range(60):
        try: return psycopg.connect(sys.argv[1], autocommit=True)
        except psycopg.OperationalError: time.sleep(1)
    sys.exit(2)
client, watcher = connect(), connect()
client.execute("CREATE TABLE booking (who text)")
backend = watcher.execute("SELECT pg_backend_pid()").fetchone()[0]
client.pgconn.send_query(b"DO $$ BEGIN PERFORM pg_current_xact_id(), pg_sleep(60); END $$")
while not (row := watcher.execute("SELECT backend_xid::text FROM pg_stat_activity WHERE wait_event = 'PgSleep'").fetchone()): time.sleep(0.01)
os.kill(backend, signal.SIGKILL)
time.sleep(2)
other = connect()
for n in range(5): other.execute("INSERT INTO booking VALUES ('another')")
try: status = other.execute("SELECT pg_xact_status(%s::xid8)", row).fetchone()[0]
except psycopg.Error as error: status = str(error)
if status == "committed": sys.exit(f"BAD: transaction {row[0]} was lost, and is called committed")
PY
