#!/bin/bash
# Bug: W28
# State: mended
. "$(dirname "$0")/../lib.sh"
# "A pooled session keeps its own state, sees no other's, and gets the answers that its own backend would give." When a session moves in,
# what the last one had from its login is put back to the server's value. Once a library is loaded, that value is not found for its settings,
# so they fall to the built-in default: with pg_trgm.similarity_threshold = 0.9 configured, a session that set nothing searches at 0.3.
up --own-backends 0 --pool-size 1 --query-nodes 0 --set pg_trgm.similarity_threshold=0.9
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
q "$DIRECT" -c "CREATE EXTENSION pg_trgm" || exit 2
OLTP=$OLTP DIRECT=$DIRECT timeout 100 "$PY" - <<'PY'
import os, sys, psycopg
def run(url):
    connect = lambda **k: psycopg.connect(url, autocommit=True, prepare_threshold=None, **k)
    ask = lambda c: c.execute("SELECT 'Rotterdam' % 'Rotterham', show_limit()::text").fetchone()
    plain, loose = connect(), [connect(options='-c pg_trgm.similarity_threshold=0.1') for _ in range(6)]
    for c in loose: c.execute("BEGIN"); ask(c)
    for c in loose: c.execute("COMMIT")
    answer = ask(plain)
    for c in plain, *loose: c.close()
    return answer
own, pooled = run(os.environ['DIRECT']), run(os.environ['OLTP'])
print(f"'Rotterdam' % 'Rotterham', and the threshold: own backend {own}, pooled {pooled}")
sys.exit(2 if own != (False, '0.9') else 0 if own == pooled else 3)
PY
case $? in 0) ;; 3) bad "a session lost the server's setting because of another's";; *) exit 2;; esac
exit $FAILED
