/*
 * Marks a commit that is stamped before one that was stamped earlier: the clock has been set back.
 *
 * The log alone does not tell, since commits also overtake each other between their stamps and their records.
 * The mark is the flag in the record's header that asks redo to check its pages. A commit has none, so neither redo nor
 * decoding looks at it, and no setting can put it there.
 * The first commit after a boot has it too. That tells this log from an earlier version's, which marked nothing.
 */
#include "shim.h"

#include <sys/time.h>

#include "access/xact.h"
#include "access/xlog.h"
#include "nodes/parsenodes.h"

#define US_PER_SECOND UINT64CONST(1000000)

/* After a longer step only the first commit is marked, or a clock that was a year ahead would mark a year's. */
#define STEP_MAX_US (60 * US_PER_SECOND)

/* PostgreSQL copies it into each record of a transaction's end. */
#define is_marking (wal_consistency_checking[RM_XACT_ID])

static _Atomic uint64 *latest_stamp;
static atomic_bool *has_marked;
static volatile bool is_committing;

/* The clock is read again if another has been stamped meanwhile, so that the order of the readings is known. */
int gettimeofday(struct timeval *restrict now, void *restrict zone)
{
    uint64 latest, stamp;

    if (!is_committing)
        return REAL(gettimeofday)(now, zone);
    latest = *latest_stamp;
    do {
        if (REAL(gettimeofday)(now, zone) < 0)
            return -1;
        stamp = now->tv_sec * US_PER_SECOND + now->tv_usec;
        if (stamp < latest || !*has_marked)
            is_marking = true;
    } while ((stamp > latest || stamp + STEP_MAX_US < latest) && !atomic_compare_exchange_weak(latest_stamp, &latest, stamp));
    return 0;
}

static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    is_committing = event == XACT_EVENT_PRE_COMMIT;
    if (is_committing || !is_marking)
        return;
    is_marking = false;
    if (event == XACT_EVENT_COMMIT && TransactionIdIsValid(GetTopTransactionIdIfAny()))
        *has_marked = true;
}

/* COMMIT PREPARED writes its record before any event. */
void stamps_note_utility(struct Node *statement)
{
    if (IsA(statement, TransactionStmt) && ((TransactionStmt *) statement)->kind == TRANS_STMT_COMMIT_PREPARED)
        is_committing = true;
}

void stamps_init(void)
{
    latest_stamp = map_zeros(sizeof(*latest_stamp));
    has_marked = map_zeros(sizeof(*has_marked));
    RegisterXactCallback(on_transaction_event, NULL);
}
