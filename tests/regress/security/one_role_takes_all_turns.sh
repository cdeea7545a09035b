#!/bin/bash
# Bug: C20
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"; up; role
# "What a role without grants does costs it its statement or its session"; burning CPU costs others "its share of the machine", and against
# "taking every connection" there are CONNECTION LIMIT and three places for superusers. On the analytic endpoint one such role can hold, for
# as long as it likes, all 8 turns for catalog queries, all turns for large queries, and all 4,096 sessions. Others then get nothing at all.
# The query node is held to two cores here, to keep it small.
ulimit -n 10000 || exit 2
q "$OLTP" -c "CREATE TABLE big AS SELECT generate_series(1, 4300000) n" || exit 2
kill -9 "$(st "n['query-1']['pids'][0]")"; sleep 1
taskset -c "$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')" "$BIN" node start query-1 --dir "$DIR/c" >/dev/null 2>&1
"$PY" - "$OLAP" "$U_OLAP" "$OLTP" <<'PYTHON' || FAILED=$?
import sys, time, psycopg
from concurrent.futures import ThreadPoolExecutor
superuser, role, oltp = sys.argv[1:]; failed = 0
def connect(url): return psycopg.connect(url, autocommit=True)
def ask(sql):
    began = time.time()
    try:
        with connect(superuser) as it:
            it.execute("SET statement_timeout = '25s'; SET tidemark.max_wait = '25s'"); it.execute(sql)
            return None, time.time() - began
    except psycopg.Error as error: return str(error).splitlines()[0][-70:], time.time() - began
def trial(title, sql, hold):
    global failed
    for _ in range(5):
        error, alone = ask(sql)
        if error is None: break
    else: sys.exit(2)
    held = hold(); time.sleep(2); error, took = ask(sql); [it.close() for it in held]; time.sleep(2)
    if error: failed = 1; print(f'BAD: beside {len(held)} {title}, the superuser\'s {sql} ({alone:.1f} s alone) got after {took:.0f} s: {error}')
def catalog_queries():
    held = [connect(role) for _ in range(8)]
    for it in held: it.pgconn.send_query(b'SELECT count(*) FROM pg_class a, pg_class b, pg_class c, pg_class d, pg_class e')
    return held
def large_queries():   # A query that has waited for its client for 2 s goes on with a large turn.
    held = [connect(role) for _ in range(4)]
    for it in held: it.execute('BEGIN; DECLARE c CURSOR FOR SELECT x FROM generate_series(1, 1000000000000000) x WHERE x < 100000; FETCH c')
    time.sleep(4)
    for it in held: it.pgconn.send_query(b'MOVE ALL c')
    return held
def sessions():
    connect(oltp).execute('ALTER ROLE u CONNECTION LIMIT 5')
    def attempt(_):
        try: return connect(role)
        except psycopg.Error: return None
    with ThreadPoolExecutor(4) as pool: return [it for it in pool.map(attempt, range(4100)) if it]
trial('catalog queries of u', 'SELECT count(*) FROM pg_class', catalog_queries)
trial('endless queries of u', 'SELECT sum(n) FROM big', large_queries)
trial('idle sessions of u, whose CONNECTION LIMIT is 5', 'SELECT 1', sessions)
sys.exit(failed)
PYTHON
exit $FAILED
