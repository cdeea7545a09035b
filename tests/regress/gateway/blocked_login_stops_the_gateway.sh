#!/bin/bash
# Bug: C10
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# "Every turn comes free, whatever is blocked", and "those who can be given no backend" keep nobody out. But a session holds its turn while a new backend is
# opened for it, and that login can wait for a lock, such as that of a catalog which is being reindexed.
# So a lock in one database takes every turn, and SELECT 1 hangs in all other databases, for the administrator too. PostgreSQL answers there at once.
up --pool-size 32 --own-backends 0 --query-nodes 0      # 32 is the default on up to 8 cores.
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
q "$DIRECT" -c "CREATE DATABASE tenant" || exit 2
OLTP=$OLTP DIRECT=$DIRECT timeout 170 "$PY" - <<'PY'
import os, select, time, psycopg
connect = lambda k, **more: psycopg.connect(os.environ[k], autocommit=True, prepare_threshold=None, **more)
own, pooled = connect('DIRECT'), connect('OLTP')          # In the database postgres, where nothing is locked.
maintenance, tenants = connect('DIRECT', dbname='tenant'), [connect('OLTP', dbname='tenant') for _ in range(200)]
time.sleep(13)                                            # The pool shrinks to its usual size.
maintenance.execute("BEGIN; REINDEX TABLE pg_class")      # For as long as that takes on a large catalog.
for c in tenants: c.pgconn.send_query(b"SELECT count(*) FROM pg_class")
time.sleep(5)
def seconds(c):
    began = time.time(); c.pgconn.send_query(b"SELECT 1")
    return time.time() - began if select.select([c.pgconn.socket], [], [], 70)[0] else None
took = seconds(own), seconds(pooled)
for how, it in zip(("directly", "through the gateway"), took):
    print(f"SELECT 1 in another database, {how}:", "no answer in 70 s" if it is None else f"{it:.2f} s")
os._exit(2 if took[0] is None else 3 if took[1] is None or took[1] > 30 else 0)
PY
case $? in 0) ;; 3) bad "a lock in one database stopped the sessions of another";; *) exit 2;; esac
exit $FAILED
