/* An index type that is bloom, but builds without WAL and trusts the local disk, as is allowed on one machine. */
#include "postgres.h"

#include "access/amapi.h"
#include "fmgr.h"
#include "storage/bufmgr.h"
#include "storage/smgr.h"
#include "utils/rel.h"

PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(careless_handler);

static ambuild_function bloom_build;

static IndexBuildResult *build(Relation table, Relation index, struct IndexInfo *info)
{
    char persistence = index->rd_rel->relpersistence;
    IndexBuildResult *result;

    index->rd_rel->relpersistence = RELPERSISTENCE_UNLOGGED;
    result = bloom_build(table, index, info);
    index->rd_rel->relpersistence = persistence;
    FlushRelationBuffers(index);
    smgrimmedsync(RelationGetSmgr(index), MAIN_FORKNUM);
    return result;
}

Datum careless_handler(PG_FUNCTION_ARGS)
{
    PGFunction bloom_handler = (PGFunction) load_external_function("bloom", "blhandler", true, NULL);
    IndexAmRoutine *routine = (IndexAmRoutine *) bloom_handler(fcinfo);

    bloom_build = routine->ambuild;
    routine->ambuild = build;
    PG_RETURN_POINTER(routine);
}
