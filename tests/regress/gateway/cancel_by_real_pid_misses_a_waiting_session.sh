#!/bin/bash
# Bug: B8
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# What is left of B8. "A cancel stops its own statement". But pg_cancel_backend of a session that has a backend of its own goes straight to that
# backend, which is idle while the request waits for a turn in the gateway. It returns true, and the DELETE is begun later and committed.
up --pool-size 1 --query-nodes 0
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
OLTP=$OLTP DIRECT=$DIRECT timeout 70 "$PY" - <<'PY'
import os, select, time, psycopg
connect = lambda k='OLTP': psycopg.connect(os.environ[k], autocommit=True, prepare_threshold=None)
admin = connect('DIRECT'); admin.execute("CREATE TABLE a AS SELECT 1")
rows = lambda: admin.execute("SELECT count(*) FROM a").fetchone()[0]
victim = connect(); pid = victim.execute("SELECT pg_backend_pid()").fetchone()[0]
busy = [connect() for _ in range(16)]          # Long work, which is given its turns ever more slowly.
for c in busy: c.pgconn.send_query(b"DO $$BEGIN LOOP PERFORM pg_sleep(0.0005); END LOOP; END$$")
time.sleep(1); victim.pgconn.send_query(b"DELETE FROM a"); time.sleep(1)
said = admin.execute("SELECT pg_cancel_backend(%s)", [pid]).fetchone()[0]
if not rows(): print("nothing had to wait"); os._exit(2)
while victim.pgconn.is_busy(): select.select([victim.pgconn.socket], [], []); victim.pgconn.consume_input()
result = victim.pgconn.get_result()
print(f"pg_cancel_backend returned {said}; the session got: {(result.command_status or result.error_message).decode().strip()}", flush=True)
os._exit(3 if said and not rows() else 0)
PY
case $? in 0) ;; 3) bad "a statement ran although it was cancelled before it began";; *) exit 2;; esac
exit $FAILED
