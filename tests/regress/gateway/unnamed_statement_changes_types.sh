#!/bin/bash
# Bug: W13
# State: mended
. "$(dirname "$0")/../lib.sh"
# "A pooled session ... gets the answers that its own backend would give." Some drivers describe the unnamed statement in one
# round trip and bind it in the next. The gateway parses it again in the next backend and tells nobody that its types have changed,
# so bytes of one type are taken for another: 100 is stored as 1.4e-43, and 7 is read as 1088421888. PostgreSQL stores 100, and refuses the read.
up --own-backends 0 --pool-size 1 --query-nodes 0
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
OLTP=$OLTP DIRECT=$DIRECT timeout 100 "$PY" - <<'PY'
import os, struct, sys, psycopg
INT4, ERROR = 23, psycopg.pq.ExecStatus.FATAL_ERROR
def run(url):
    admin, app, other = [psycopg.connect(u, autocommit=True, prepare_threshold=None) for u in (os.environ['DIRECT'], url, url)]
    def across_a_migration(sql, *values):
        admin.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (n int); INSERT INTO t VALUES (7)")
        app.pgconn.prepare(b'', sql); told = app.pgconn.describe_prepared(b'')
        assert {told.param_type(i) for i in range(told.nparams)} | {told.ftype(i) for i in range(told.nfields)} == {INT4}
        admin.execute("ALTER TABLE t ALTER n TYPE real")
        other.execute("SELECT 1")              # Anybody else uses the pool.
        return app.pgconn.exec_prepared(b'', [struct.pack('!i', v) for v in values], [1] * len(values), 1)
    write = across_a_migration(b"UPDATE t SET n = $1", 100)
    stored = 'refused' if write.status == ERROR else admin.execute("SELECT n::text FROM t").fetchone()[0]
    read = across_a_migration(b"SELECT n FROM t")
    read = 'refused' if read.status == ERROR else struct.unpack('!i', read.get_value(0, 0))[0]
    for c in admin, app, other: c.close()
    return stored, read
right = lambda stored, read: stored in ('100', 'refused') and read in (7, 'refused')
own, pooled = run(os.environ['DIRECT']), run(os.environ['OLTP'])
print("own backend: stored %s, read %s" % own); print("pooled:      stored %s, read %s" % pooled)
sys.exit(2 if not right(*own) else 0 if right(*pooled) else 3)
PY
case $? in 0) ;; 3) bad "a value was stored or read as another type's bytes";; *) exit 2;; esac
exit $FAILED
