#!/bin/bash
# Bug: C2
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# A role that uses too much memory is promised "53200 at the limit", at the cost of its own statement or session. If the limit is met while the shim
# reports a pooled session's state, the report is lost but taken as sent. The session leaves the backend with its settings unrecorded and its statements
# half registered, and the next session to move in dereferences NULL, which ends the primary. The limit is lowered here only to save memory.
up --own-backends 0 --pool-size 1 --query-nodes 0 --set tidemark.process_memory_limit=512MB; role
q "$OLTP" -c "CREATE TABLE t (n int); GRANT ALL ON t TO u" || exit 2
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]"); before=$(st "s['term']")
U_OLTP=$U_OLTP DIRECT=$DIRECT timeout 100 "$PY" - <<'PY'
import os, psycopg
connect = lambda: psycopg.connect(os.environ['U_OLTP'], autocommit=True, prepare_threshold=None)
greedy, *others = [connect() for _ in range(6)]
def attempt(who, c, sql):
    try: result = c.execute(sql); print(f"{who}: {sql}:", result.fetchall() if result.description else result.statusmessage)
    except psycopg.Error as e: print(f"{who}: {sql}: {e.sqlstate} {str(e).splitlines()[0]}")
greedy.execute("BEGIN; INSERT INTO t VALUES (1)")
for i in range(12): greedy.pgconn.prepare(b's%d' % i, b"SELECT %d" % i, [23] * 65535)
size, count = 32 << 20, 0
while size >= 256 << 10 and count < 900:        # Plans with large constants, until hardly any memory is left.
    count += 1
    try: greedy.execute(f"SAVEPOINT s; PREPARE p{count} AS SELECT repeat('x', {size}) WHERE random() < 0; EXECUTE p{count}; RELEASE s")
    except psycopg.errors.OutOfMemory: greedy.execute("ROLLBACK TO s; RELEASE s"); size //= 2
attempt("the greedy session", greedy, "COMMIT")
print("rows committed:", psycopg.connect(os.environ['DIRECT']).execute("SELECT count(*) FROM t").fetchone()[0])
for c in others: attempt("another session", c, "BEGIN")
PY
sleep 8; after=$(st "s['term']"); echo "term $before, then $after"
grep -h "terminated by signal" "$DIR"/c/logs/primary-*.log && bad "a role without grants crashed the primary"
[ "$after" = "$before" ] || bad "there was a failover"
exit $FAILED
