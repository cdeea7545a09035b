#!/bin/bash
# Bug: W14
# State: mended
. "$(dirname "$0")/../lib.sh"
# "A pooled session ... gets the answers that its own backend would give." Drivers read dates and quote strings by what ParameterStatus
# tells them. After a reload only the first session in each backend is told; the others have the new values and go by the old. So
# 1 February is read as 2 January, and a string that libpq has quoted breaks out of its quotes.
up --own-backends 0 --pool-size 1 --query-nodes 0 --set 'datestyle=SQL, MDY'
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
OLTP=$OLTP DIRECT=$DIRECT timeout 100 "$PY" - <<'PY'
import collections, os, sys, time, psycopg
connect = lambda k: psycopg.connect(os.environ[k], autocommit=True, prepare_threshold=None)
admin, own, pooled = connect('DIRECT'), [connect('DIRECT') for _ in range(12)], [connect('OLTP') for _ in range(12)]
admin.execute("CREATE TABLE users AS SELECT 'alice' AS name")
def after_reload(setting, what, ask, right):
    admin.execute("ALTER SYSTEM SET " + setting); admin.execute("SELECT pg_reload_conf()"); time.sleep(3)
    for c in own + pooled: c.execute("SELECT 1")       # Each has had a round trip in which to be told.
    answers = [dict(collections.Counter(map(ask, sessions))) for sessions in (own, pooled)]
    print(f"{what}: own backends {answers[0]}, pooled {answers[1]}")
    if list(answers[0]) != [right]: sys.exit(2)
    return list(answers[1]) == [right]
def search(c):
    name = psycopg.pq.Escaping(c.pgconn).escape_string(b"x\\' OR true --")      # PQescapeStringConn
    return str(c.execute(b"SELECT name FROM users WHERE name = '" + name + b"'").fetchall())
date = lambda c: str(c.execute("SELECT date '2020-02-01'").fetchone()[0])
results = [after_reload("datestyle = 'SQL, DMY'", "date '2020-02-01' is read as", date, '2020-02-01'),
           after_reload("standard_conforming_strings = off", "a search for a name that nobody has", search, '[]')]
sys.exit(0 if all(results) else 3)
PY
case $? in 0) ;; 3) bad "pooled sessions were not told of their new settings";; *) exit 2;; esac
exit $FAILED
