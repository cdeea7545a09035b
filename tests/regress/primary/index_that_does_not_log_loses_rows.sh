#!/bin/bash
# Bug: W33
# State: mended
export TIDEMARK_POSTGRES=15 # Its C is of that version.
. "$(dirname "$0")/../lib.sh"
# promises.md: "An evicted page comes back right", and "A handover ... lose[s] nothing". An index type that does not log its inserts is right on stock PostgreSQL until a
# crash. Here it misses committed rows, with no error, (1) with no fault at all, once its pages are evicted, and (2) after a planned handover. The type is `bloom` with
# the log turned off: for inserts in (1), and for the build too in (2). Right: all rows, or an error at any step. CONTROL=1 leaves the log on. STOCK=1 runs on PostgreSQL.
cat >"$DIR/quiet.c" <<'C'
#include "postgres.h"
#include "access/amapi.h"
#include "fmgr.h"
#include "utils/rel.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(quiet_inserts); PG_FUNCTION_INFO_V1(quiet_always);
static IndexAmRoutine bloom;
#define QUIETLY(call) ({ char was = index->rd_rel->relpersistence; if (!CONTROL) index->rd_rel->relpersistence = RELPERSISTENCE_UNLOGGED; \
                         __auto_type result = call; index->rd_rel->relpersistence = was; result; })
static IndexBuildResult *build(Relation table, Relation index, struct IndexInfo *info) { return QUIETLY(bloom.ambuild(table, index, info)); }
static bool insert(Relation index, Datum *values, bool *nulls, ItemPointer tid, Relation table, IndexUniqueCheck check, bool same, struct IndexInfo *info)
{ return QUIETLY(bloom.aminsert(index, values, nulls, tid, table, check, same, info)); }
Datum quiet_inserts(PG_FUNCTION_ARGS) {
    IndexAmRoutine *routine = (IndexAmRoutine *) ((PGFunction) load_external_function("bloom", "blhandler", true, NULL))(fcinfo);
    bloom = *routine; routine->aminsert = insert; PG_RETURN_POINTER(routine);
}
Datum quiet_always(PG_FUNCTION_ARGS) { IndexAmRoutine *routine = (IndexAmRoutine *) quiet_inserts(fcinfo); routine->ambuild = build; PG_RETURN_POINTER(routine); }
C
cc -shared -fPIC -DCONTROL=${CONTROL:-0} -I/usr/include/postgresql/15/server "$DIR/quiet.c" -o "$DIR/quiet.so" && chmod a+rx "$DIR/quiet.so" || exit 2
if [ -n "${STOCK:-}" ]; then
    pg() { (cd /; $([ "$(id -u)" = 0 ] && echo runuser -u postgres --) "/usr/lib/postgresql/15/bin/$1" -D "$DIR/stock" "${@:2}" >/dev/null); }
    mkdir "$DIR/stock"; [ "$(id -u)" != 0 ] || chown postgres "$DIR/stock"; OLTP=postgresql://postgres@127.0.0.1:${PORT:-7400}/postgres
    trap 'pg pg_ctl stop; rm -rf "$DIR"' EXIT
    pg initdb -N -U postgres -A trust && pg pg_ctl -l "$DIR/stock/log" -o "-p ${PORT:-7400} -k '' -c shared_buffers=1MB" start || exit 2
    hand_over() { pg pg_ctl -l "$DIR/stock/log" restart; }
else up --primary-cache 16MiB --set shared_buffers=1MB --query-nodes 0; hand_over() { tm handover >/dev/null 2>&1; }; fi
q "$OLTP" -c "CREATE EXTENSION bloom" || exit 2
create() { q "$OLTP" <<SQL || { echo "$1 is refused"; return 1; }
CREATE FUNCTION $1(internal) RETURNS index_am_handler LANGUAGE c AS '$DIR/quiet.so';
CREATE ACCESS METHOD $1 TYPE INDEX HANDLER $1;
CREATE OPERATOR CLASS $1 DEFAULT FOR TYPE int USING $1 AS OPERATOR 1 =, FUNCTION 1 hashint4(int);
CREATE TABLE t_$1 WITH (autovacuum_enabled = off) AS SELECT 7 AS a FROM generate_series(1, 100);
INSERT INTO t_$1 VALUES (8);
CREATE INDEX ON t_$1 USING $1 (a);
DELETE FROM t_$1 WHERE a + 0 = 8;
VACUUM (INDEX_CLEANUP ON) t_$1;  -- So that bloom adds to the page that it has, and not to a new one.
INSERT INTO t_$1 SELECT 7 FROM generate_series(1, 200);
SQL
}
check() { local found; for _ in $(seq 30); do q "$OLTP" -c SELECT >/dev/null 2>&1 && break; sleep 1; done
    found=$(q "$OLTP" -c "SET enable_seqscan = off" -c "SELECT count(*) FROM t_$1 WHERE a = 7" 2>&1)
    echo "$2: the index finds $found, and the table has $(q "$OLTP" -c "SELECT count(*) FROM t_$1 WHERE a + 0 = 7" 2>&1)"
    [[ $found == 300 || $found == *ERROR* ]] || bad "$2, a search misses committed rows"; }
if create quiet_inserts; then check quiet_inserts "(1) at first"
    for i in 1 2; do q "$OLTP" -c "CHECKPOINT" -c "CREATE TABLE big_$i AS SELECT repeat('x', 1000) FROM generate_series(1, 40000)"; sleep 1; done
    check quiet_inserts "(1) after 80 MB were written to other tables"; fi
if create quiet_always; then check quiet_always "(2) at first"; hand_over || exit 2; check quiet_always "(2) after a planned handover"; fi
exit $FAILED
