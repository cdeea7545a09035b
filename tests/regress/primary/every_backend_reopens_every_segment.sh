#!/bin/bash
# State: mended
# After any invalidation of a table, as a vacuum sends many, PostgreSQL opens its segments again up to the one that it needs. At 7.7 TB that
# took every backend 46 ms, for 30,000 system calls. Right: a backend holds no later segment open with the kernel, and those segments
# still grow, shrink, go and outlive a failover as files would. The table is sparse, with one row in each segment.
. "$(dirname "$0")/../lib.sh"
cat >"$DIR/skip.c" <<'C'
#include "postgres.h"
#include "access/table.h"
#include "fmgr.h"
#include "storage/lmgr.h"
#include "storage/smgr.h"
#include "utils/rel.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(skip_to);
Datum skip_to(PG_FUNCTION_ARGS)
{
    static char zeros[BLCKSZ] __attribute__((aligned(4096)));
    Relation table = table_open(PG_GETARG_OID(0), RowExclusiveLock);
    LockRelationForExtension(table, ExclusiveLock);
    smgrextend(RelationGetSmgr(table), MAIN_FORKNUM, PG_GETARG_INT64(1), zeros, true);
    UnlockRelationForExtension(table, ExclusiveLock);
    RelationSetTargetBlock(table, PG_GETARG_INT64(1));
    table_close(table, NoLock);
    PG_RETURN_INT32(0);
}
C
up --safekeepers 1 --pageserver-memory 2GB --query-memory 1GB --primary-cache 256MB
cc -shared -fPIC -idirafter "$HERE/../../crates/pg/installed/include" -I"$(q "$OLTP" -c "SELECT setting FROM pg_config WHERE name = 'INCLUDEDIR-SERVER'")" "$DIR/skip.c" -o "$DIR/skip.so" || exit 2
chmod 755 "$DIR/skip.so"
q "$OLTP" -c "CREATE FUNCTION skip_to(regclass, bigint) RETURNS int LANGUAGE c AS '$DIR/skip.so'" \
    -c "CREATE TABLE large (id bigint PRIMARY KEY, v int) WITH (autovacuum_enabled = off)" || exit 2
# The lake gets the table while it is empty, and so never reads it whole.
tm checkpoint >/dev/null 2>&1; q "$OLAP" -c "SELECT count(*) FROM large" >/dev/null || exit 2
fill() { echo "INSERT INTO $1 SELECT n, skip_to('$1', n * 131072::bigint + 9) FROM generate_series(0, $2) n"; }
expect() { [ "$2" = "$3" ] || bad "$1: $2, and not $3"; }
LAST=$((${SEGMENTS:-300} - 1))
q "$OLTP" -c "$(fill large $LAST)" || exit 2

"$PY" - "$OLTP" $LAST <<'P' || bad "an invalidation costs a backend system calls in proportion to the table's size"
import os, statistics, sys, psycopg
other, session = (psycopg.connect(sys.argv[1], autocommit=True) for _ in "ab")
def update() -> float:
    with session.transaction():
        pid, path = session.execute("SELECT pg_backend_pid(), pg_relation_filepath('large')").fetchone()
        cpu = lambda: int(open(f"/proc/{pid}/schedstat").read().split()[0]) / 1e6
        before = cpu()
        assert session.execute(f"UPDATE large SET v = v + 1 WHERE id = {sys.argv[2]}").rowcount == 1
        session.execute("SELECT")
        spent, files = cpu() - before, [os.path.realpath(it.path) for it in os.scandir(f"/proc/{pid}/fd")]
    assert int(sys.argv[2]) > 900 or any(it.endswith(path) for it in files), "the first segment is not open"
    assert not (later := sum(f"{path}." in it for it in files)), f"{later} later segments are open"
    return spent
after = [(other.execute("ALTER TABLE large SET (autovacuum_enabled = off)"), update())[1] for _ in range(7)]
print(f"ms of CPU for an update after an invalidation: {statistics.median(after):.1f}")
P

# Rows that extend the last segment, from a session that did not make it.
q "$OLTP" -c "INSERT INTO large SELECT n, CASE n WHEN 100000 THEN skip_to('large', $LAST * 131072::bigint + 10) ELSE 0 END FROM generate_series(100000, 109999) n" || exit 2
size=$(q "$OLTP" -c "SELECT pg_relation_size('large')")
[ "$size" -gt $(((LAST * 131072 + 50) * 8192)) ] || bad "the last segment has not grown: $size"
# A table that is made in this transaction is cut in place, segment by segment.
expect "cut in place" "$(q "$OLTP" -c BEGIN -c "CREATE TABLE cut (id int, v int)" -c "$(fill cut 3)" -c "ALTER TABLE cut SET (fillfactor = 90)" -c "TRUNCATE cut" \
    -c "INSERT INTO cut VALUES (5, 5)" -c COMMIT -c "SELECT pg_relation_size('cut'), sum(id) FROM cut")" "8192|5"

st "' '.join(str(pid) for x in n.values() if x['state'] == 'leading' for pid in x['pids'])" | xargs kill -9
for _ in {1..600}; do q "$OLTP" -c "UPDATE cut SET v = 6" 2>/dev/null && break; sleep 0.2; done
expect "after a failover" "$(q "$OLTP" -c "SET enable_seqscan = off" -c "SELECT count(v), sum(v), pg_relation_size('large') FROM large WHERE id >= 0")" "$((LAST + 10001))|7|$size"
path=$(q "$OLTP" -c "SELECT pg_relation_filepath('large')")
expect "after a drop" "$(q "$OLTP" -c "UPDATE large SET v = 0 WHERE id = $LAST" -c "DROP TABLE large" -c "SELECT pg_stat_file('$path.1', true) IS NULL")" t
exit $FAILED
