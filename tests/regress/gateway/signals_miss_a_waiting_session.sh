#!/bin/bash
# Bug: B8
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# "A cancel stops its own statement", and a pooled session's id "works for cancelling, for pg_cancel_backend and pg_terminate_backend". Not while it waits
# for a turn: (1) pg_terminate_backend says that there is no such session, whose DELETE is then committed; (2) a DELETE that was cancelled seconds before it began is
# committed; (3) if moving into the backend takes over 20 ms, as with many prepared statements, the cancel is lost and even a long statement runs on.
up --own-backends 0 --pool-size 1 --query-nodes 0
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
OLTP=$OLTP DIRECT=$DIRECT timeout 170 "$PY" - <<'PY'
import os, select, sys, threading, time, psycopg
connect = lambda k='OLTP': psycopg.connect(os.environ[k], autocommit=True, prepare_threshold=None)
admin = connect('DIRECT'); admin.add_notice_handler(lambda it: print("  ", it.severity, it.message_primary))
admin.execute("CREATE TABLE a AS SELECT 1; CREATE TABLE b AS SELECT 1")
terminated, cancelled, with_statements = victims = [connect() for _ in range(3)]
columns = ', '.join(f"relname AS c{i}" for i in range(55))
for i in range(900): with_statements.pgconn.prepare(b's%d' % i, f"SELECT {i}, {columns} FROM pg_class".encode())
busy = [connect() for _ in range(12)]          # Long work, which is given its turns ever more slowly.
for c in busy: c.pgconn.send_query(b"DO $$BEGIN LOOP PERFORM pg_sleep(0.0005); END LOOP; END$$")
time.sleep(1)
for c, sql in zip(victims, (b"DELETE FROM a", b"DELETE FROM b", b"SELECT pg_sleep(20)")): c.pgconn.send_query(sql)
time.sleep(1)
if admin.execute("SELECT (SELECT count(*) FROM a) + (SELECT count(*) FROM b)").fetchone()[0] != 2:
    print("nothing had to wait"); sys.exit(0)
for c in cancelled, with_statements: threading.Thread(target=c.cancel_safe, kwargs={"timeout": 100}, daemon=True).start()
said = admin.execute("SELECT pg_terminate_backend(%s)", [terminated.pgconn.backend_pid]).fetchone()[0]
def outcome(c):
    try:
        while c.pgconn.is_busy(): select.select([c.pgconn.socket], [], []); c.pgconn.consume_input()
    except psycopg.OperationalError: return "ended"
    result = c.pgconn.get_result()
    return (result.command_status or result.error_message).decode().strip()
outcomes = [outcome(c) for c in victims]
left = admin.execute("SELECT (SELECT count(*) FROM a), (SELECT count(*) FROM b)").fetchone()
print(f"(1) pg_terminate_backend returned {said}; the session got: {outcomes[0]}; rows left: {left[0]}")
print(f"(2) the cancelled DELETE got: {outcomes[1]}; rows left: {left[1]}")
print(f"(3) the cancelled pg_sleep(20) got: {outcomes[2]}")
os._exit(0 if said and left == (1, 1) and outcomes[2] != 'SELECT 1' else 3)
PY
case $? in 0) ;; 3) bad "a statement ran although it was cancelled, or its session terminated, before it began";; *) exit 2;; esac
exit $FAILED
