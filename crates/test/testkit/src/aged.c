/* Uses up transaction ids by the page of commit status. */
#include "postgres.h"

#include "access/clog.h"
#include "access/transam.h"
#include "access/xact.h"
#include "common/pg_prng.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "storage/lwlock.h"
#include "utils/timestamp.h"

#if PG_MAJORVERSION_NUM >= 17
#define ShmemVariableCache TransamVariables
#endif

#define XIDS_PER_PAGE (BLCKSZ * 4)

PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(skip_xids);

/* About one in a hundred, so that their status compresses no better than that of real transactions. */
static void abort_some(uint64 first)
{
    static TransactionId xids[XIDS_PER_PAGE];
    int count = 0;

    for (int at = FirstNormalTransactionId; at < XIDS_PER_PAGE; at += pg_prng_uint64_range(&pg_global_prng_state, 1, 199))
        xids[count++] = first + at;
    START_CRIT_SECTION();
    XactLogAbortRecord(GetCurrentTimestamp(), count - 1, xids + 1, 0, NULL, 0, NULL, 0, xids[0], "");
    TransactionIdAbortTree(xids[0], count - 1, xids + 1);
    END_CRIT_SECTION();
}

Datum skip_xids(PG_FUNCTION_ARGS)
{
    LWLockAcquire(XidGenLock, LW_EXCLUSIVE);
    uint64 next = TYPEALIGN64(XIDS_PER_PAGE, ShmemVariableCache->nextXid.value);

    for (uint64 end = next + PG_GETARG_INT64(0); next < end; next += XIDS_PER_PAGE) {
        ExtendCLOG(next);
        abort_some(next);
    }
    ShmemVariableCache->nextXid.value = next;
    LWLockRelease(XidGenLock);
    PG_RETURN_INT64(U64FromFullTransactionId(GetTopFullTransactionId()));
}
