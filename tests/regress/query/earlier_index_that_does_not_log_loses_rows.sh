#!/bin/bash
# Bug: W131
# State: mended
# Needs: release a6a0212
# W33 rest. Promised: an evicted page comes back right, and what cannot be made safe is refused (P84, P25, P213).
# $OLD (a6a0212) lets in an index whose type does not log its inserts. After the upgrade nothing names it, and after a handover it misses committed rows.
# The control is plain bloom. Needs cc, and PostgreSQL 15's headers.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
[ -x "${OLD:-}" ] || { echo "set OLD to the program of a6a0212"; exit 2; }
cat >"$DIR/quiet.c" <<'C'
#include "postgres.h"
#include "access/amapi.h"
#include "fmgr.h"
#include "utils/rel.h"
PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(quiet);
static aminsert_function logged;
static bool insert(Relation index, Datum *values, bool *nulls, ItemPointer tid, Relation table, IndexUniqueCheck check, bool same, struct IndexInfo *info) {
    index->rd_rel->relpersistence = RELPERSISTENCE_UNLOGGED; bool result = logged(index, values, nulls, tid, table, check, same, info);
    index->rd_rel->relpersistence = RELPERSISTENCE_PERMANENT; return result;
}
Datum quiet(PG_FUNCTION_ARGS) {
    IndexAmRoutine *routine = (IndexAmRoutine *) ((PGFunction) load_external_function("bloom", "blhandler", true, NULL))(fcinfo);
    logged = routine->aminsert; routine->aminsert = insert; PG_RETURN_POINTER(routine);
}
C
cc -shared -fPIC -I/usr/include/postgresql/15/server "$DIR/quiet.c" -o "$DIR/quiet.so" && chmod a+rx "$DIR/quiet.so" || exit 2
NEW=$BIN BIN=$OLD; up
q "$OLTP" -c "CREATE EXTENSION bloom; CREATE FUNCTION quiet(internal) RETURNS index_am_handler LANGUAGE c AS '$DIR/quiet.so';
    CREATE ACCESS METHOD quiet TYPE INDEX HANDLER quiet; CREATE OPERATOR CLASS quiet DEFAULT FOR TYPE int USING quiet AS OPERATOR 1 =, FUNCTION 1 hashint4(int)" || exit 2
for it in bloom quiet; do q "$OLTP" -c "CREATE TABLE $it (a) AS VALUES (7), (8); CREATE INDEX ON $it USING $it (a); DELETE FROM $it WHERE a + 0 = 8" -c "VACUUM (INDEX_CLEANUP ON) $it" || exit 2; done
tm down >/dev/null 2>&1 || exit 2; BIN=$NEW; up
q "$OLTP" -c "INSERT INTO bloom VALUES (7)" || exit 2; is_refused_with "ERROR: .*quiet" q "$OLTP" -c "INSERT INTO quiet VALUES (7)" && exit 0
found() { ask "$OLTP" "SET enable_seqscan = off" "SELECT count(*) FROM $1 WHERE a = 7"; }
tm handover >/dev/null 2>&1 && [ "$(found bloom)" = 2 ] || exit 2
[ "$(found quiet)" != 1 ] || problems | grep quiet || bad "the index finds 1 row of 2, and the status does not name it"
exit $FAILED
