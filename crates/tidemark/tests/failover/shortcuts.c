/* Does in a moment what would take a test many minutes of SQL. */
#include "postgres.h"

#include "access/transam.h"
#include "catalog/pg_ts_parser.h"
#include "fmgr.h"
#include "storage/lwlock.h"
#include "utils/inval.h"

#if PG_MAJORVERSION_NUM > 15
#define ShmemVariableCache TransamVariables
#endif

PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(use_up_ids);
PG_FUNCTION_INFO_V1(invalidate);

/* To the start of a page of commit status, which the next transaction then begins. */
Datum use_up_ids(PG_FUNCTION_ARGS)
{
    LWLockAcquire(XidGenLock, LW_EXCLUSIVE);
    ShmemVariableCache->nextXid.value = TYPEALIGN64(BLCKSZ * 4, ShmemVariableCache->nextXid.value + PG_GETARG_INT32(0));
    LWLockRelease(XidGenLock);
    PG_RETURN_VOID();
}

Datum invalidate(PG_FUNCTION_ARGS)
{
    for (int i = 0; i < PG_GETARG_INT32(0); i++)
        CacheInvalidateCatalog(TSParserRelationId);
    PG_RETURN_VOID();
}
