#!/bin/bash
# Bug: C22
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# "A pooled session keeps its own state, sees no other's"; "A backend ends with a session that is kept in it", and temporary objects keep it.
# A temporary table whose transaction is rolled back keeps nobody, but it has fixed the backend's temp_buffers. Another session
# that has set temp_buffers is then ended with FATAL at its next statement, and one that tries to set it is refused.
up --own-backends 0 --pool-size 1 --query-nodes 0
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
OLTP=$OLTP DIRECT=$DIRECT timeout 100 "$PY" - <<'PY'
import os, sys, psycopg
def run(url):
    has_set, will_set, *others = [psycopg.connect(url, autocommit=True) for _ in range(8)]
    has_set.execute("SET temp_buffers = '64MB'")
    for c in others: c.execute("BEGIN; CREATE TEMP TABLE scratch AS SELECT 1")
    for c in others: c.execute("ROLLBACK")
    said = []
    for c, sql in (will_set, "SET temp_buffers = '32MB'"), (has_set, "SELECT 1"):
        try: said.append(c.execute(sql).statusmessage)
        except psycopg.Error as e: said.append(f"{e.diag.severity}: {e.diag.message_primary} ({e.diag.message_detail})")
    for c in has_set, will_set, *others: c.close()
    return said
own, pooled = run(os.environ['DIRECT']), run(os.environ['OLTP'])
print("own backend:", own); print("pooled:     ", pooled)
sys.exit(2 if own != ['SET', 'SELECT 1'] else 0 if own == pooled else 3)
PY
case $? in 0) ;; 3) bad "a session failed because of another's temporary table";; *) exit 2;; esac
exit $FAILED
