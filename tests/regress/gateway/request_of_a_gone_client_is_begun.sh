#!/bin/bash
# Bug: B18
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# "A pooled session ... gets the answers that its own backend would give". A client gives up on an INSERT that waits for a turn, and closes its connection.
# It then does the careful thing: it sees that no such statement is running and that the row is not there, and inserts it again. The gateway begins the
# first one seconds later, so the payment is made twice. On a backend of its own the first is always in pg_stat_activity, or over.
# Right: the request is dropped, or is visible until it has ended. CONTROL=1 sends it straight to the primary, where it waits in pg_sleep.
up --own-backends 0 --pool-size 1 --query-nodes 0
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
OLTP=$OLTP DIRECT=$DIRECT timeout 170 "$PY" - <<'PY'
import os, time, psycopg
connect = lambda k='OLTP': psycopg.connect(os.environ[k], autocommit=True, prepare_threshold=None)
is_control = os.environ.get('CONTROL')
again = connect('DIRECT')
again.execute("CREATE TABLE payment (attempt text, began timestamptz DEFAULT statement_timestamp())")
client, behind = connect('DIRECT' if is_control else 'OLTP'), connect()
busy = [connect() for _ in range(12)]          # Long work, which is given its turns ever more slowly.
for c in busy: c.pgconn.send_query(b"DO $$BEGIN LOOP PERFORM pg_sleep(0.0005); END LOOP; END$$")
time.sleep(1)
client.pgconn.send_query(b"INSERT INTO payment SELECT 'first'" + (b" FROM pg_sleep(3)" if is_control else b""))
time.sleep(1); client.close()
gone = again.execute("SELECT clock_timestamp()").fetchone()[0]; time.sleep(1)
while again.execute("SELECT count(*) FROM pg_stat_activity WHERE state <> 'idle' AND query LIKE 'INSERT INTO payment%'").fetchone()[0]: time.sleep(0.1)
if not again.execute("SELECT count(*) FROM payment").fetchone()[0]:
    print("a second after the client has closed: no such statement is running, and there is no row; so it tries again")
    again.execute("INSERT INTO payment SELECT 'second'")
behind.execute("SELECT"); time.sleep(3)        # This one's turn is after the first's.
rows = again.execute("SELECT attempt, began FROM payment ORDER BY began").fetchall()
for attempt, began in rows: print(f"the {attempt} attempt is committed, and began {(began - gone).total_seconds():+.1f} s from the client's leaving", flush=True)
os._exit(0 if len(rows) == 1 else 3)
PY
case $? in 0) ;; 3) bad "a request was begun after its client had gone and had found no trace of it, and the payment was made twice";; *) exit 2;; esac
exit $FAILED
