#!/bin/bash
# Bug: B232
# State: mended
# CI: no
# Each waiting query of one role ends another's in the row store, though the role can use only four turns (P49).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up --postgres "${TIDEMARK_POSTGRES:-15}"
q "$OLTP" -c "CREATE TABLE t AS SELECT md5(i::text) AS w FROM generate_series(1, 200000) i; GRANT SELECT ON t TO PUBLIC" || exit 2
for i in {0..6}; do q "$OLTP" -c "CREATE ROLE r$i LOGIN PASSWORD 'p'" || exit 2; done
# Nine cursors have all turns. Prints how many are ended when another role sends so many queries at once.
ended() { "$PY" - "$OLAP" "$1" <<'PY'
import sys, threading, psycopg
from concurrent.futures import ThreadPoolExecutor
def connect(role): return psycopg.connect(sys.argv[1], user=f"r{role}", password="p")
holders, count, ended = [connect(role) for role in (0, 0, 0, 0, 1, 2, 3, 4, 5)], int(sys.argv[2]), 0
for it in holders:
    it.execute("DECLARE c CURSOR FOR SELECT repeat(w, 20), to_tsvector('a') FROM t; FETCH 1 FROM c")
together = threading.Barrier(count)
def ask(_):
    with connect(6) as it:
        it.execute("SET statement_timeout = '30s'; DECLARE c CURSOR FOR SELECT to_tsvector(w) FROM t LIMIT 1")
        together.wait()
        try: it.execute("FETCH ALL FROM c")
        except psycopg.errors.QueryCanceled: pass
list(ThreadPoolExecutor(count).map(ask, range(count)))
for it in holders:
    try: it.execute("MOVE ALL IN c")
    except psycopg.errors.InsufficientResources: ended += 1
print(ended)
PY
}
[ "$(ended 1)" -le 1 ] || exit 2
count=$(ended 12) || exit 2
[ "$count" -le 1 ] || bad "twelve short queries of one role have ended $count of nine others"
exit $FAILED
