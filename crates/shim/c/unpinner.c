/* The background worker that decides when written pages may be evicted, and trims the cache. */
#include "shim.h"

#include "access/transam.h"
#include "postmaster/bgworker.h"
#include "storage/latch.h"
#include "storage/procarray.h"
#include "tcop/tcopprot.h"
#include "utils/wait_event.h"

#define TICK_MS 20

void tidemark_unpinner(Datum unused);

static VirtualTransactionId *running_transactions(int *count)
{
    return GetCurrentVirtualXIDs(InvalidTransactionId, false, true, 0, count);
}

static int compare_transactions(const void *left, const void *right)
{
    return memcmp(left, right, sizeof(VirtualTransactionId));
}

static bool any_still_running(const VirtualTransactionId *sorted, int count)
{
    int running_count;
    VirtualTransactionId *running = running_transactions(&running_count);
    bool found = false;

    for (int i = 0; i < running_count && !found; i++)
        found = bsearch(&running[i], sorted, count, sizeof(*sorted), compare_transactions) != NULL;
    pfree(running);
    return found;
}

static void tick(void)
{
    /* Log that no reply waits for, such as autovacuum's, still has to reach the pageservers. */
    if (!channel->read_only)
        ring_publish();
    WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, cache_trim() ? 0 : TICK_MS, PG_WAIT_EXTENSION);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
}

/*
 * A transaction that was running when a page was written has either ended or is still running
 * when the page's epoch ends. So it is enough to wait for those that are running then.
 */
static void unpin_when_safe(uint64 epoch)
{
    int count;
    VirtualTransactionId *running = running_transactions(&count);

    qsort(running, count, sizeof(*running), compare_transactions);
    while (any_still_running(running, count))
        tick();
    pfree(running);
    cache_unpin(epoch, ring_flush());
}

void tidemark_unpinner(Datum unused pg_attribute_unused())
{
    /* PostgreSQL's default handler would exit at once, in the middle of changing the cache. */
    pqsignal(SIGTERM, die);
    BackgroundWorkerUnblockSignals();
    channel->first_new_oid = ShmemVariableCache->nextOid;
    for (;; tick()) {
        uint64 epoch;

        if (!cache_end_epoch(&epoch))
            continue;
        /* Without a log, the only changes to pages are hints. */
        if (channel->read_only)
            cache_unpin(epoch, InvalidXLogRecPtr);
        else
            unpin_when_safe(epoch);
    }
}

void unpinner_init(void)
{
    BackgroundWorker worker = {
        .bgw_name = "tidemark unpinner",
        .bgw_flags = BGWORKER_SHMEM_ACCESS,
        .bgw_start_time = BgWorkerStart_ConsistentState,
        .bgw_restart_time = 1,
        .bgw_function_name = "tidemark_unpinner",
    };

    if (max_worker_processes < 1)
        ereport(FATAL, errmsg("Tidemark needs max_worker_processes to be at least 1"));
    snprintf(worker.bgw_library_name, BGW_MAXLEN, "/proc/self/fd/%d", LIBRARY_FD);
    RegisterBackgroundWorker(&worker);
}
