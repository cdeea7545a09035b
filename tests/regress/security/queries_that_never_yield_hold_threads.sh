#!/bin/bash
# Bug: C20
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"; up; role
# Burning CPU costs others "its share of the machine". But a query that never yields keeps its thread. New queries move to fresh threads,
# while one that has begun on the old ones gets nothing more for as long as the role likes. Right: it goes on. CONTROL=1 sends queries that yield.
tm node stop query-1 >/dev/null 2>&1; TOKIO_WORKER_THREADS=2 tm node start query-1 >/dev/null 2>&1 || exit 2
"$PY" - "$OLAP" "$U_OLAP" <<'PYTHON' || FAILED=$?
import os, sys, time, psycopg
def connect(url): return psycopg.connect(url, autocommit=True)
endless = f"SELECT jsonb_path_exists(to_jsonb(x), '${'[0,0]' * 60}.a') FROM generate_series(1, 2) x"
if os.environ.get('CONTROL'): endless = 'SELECT sum(x) FROM generate_series(1, 1000000000000000) x'
try:
    reader, theirs = connect(sys.argv[1]), [connect(sys.argv[2]) for _ in range(4)]
    reader.execute("SET statement_timeout = '20s'; BEGIN; DECLARE c CURSOR FOR SELECT x FROM generate_series(1, 200000) x; FETCH c")
except psycopg.Error as error: print(error); sys.exit(2)
for it in theirs: it.pgconn.send_query(endless.encode())
time.sleep(2)
try: reader.execute('MOVE ALL c')
except psycopg.Error as error: print('BAD: beside 4 queries of u, the superuser\'s open cursor got:', error); sys.exit(1)
PYTHON
exit $FAILED
