/* The background worker that decides when written pages may be evicted, trims the cache, and watches the rations and the lag. */
#include "replica.h"

#include "access/transam.h"
#include "postmaster/bgworker.h"
#include "postmaster/interrupt.h"
#include "storage/latch.h"
#include "tcop/tcopprot.h"
#include "utils/guc.h"
#include "utils/wait_event.h"

#define TICK_MS 20

void tidemark_unpinner(Datum unused);

static void tick(void)
{
    if (!channel->read_only) {
        /* Log that no reply waits for, such as autovacuum's, still has to reach the pageservers. */
        ring_publish();
        horizon_watch();
        rations_watch();
        reloads_watch();
        courtesy_watch();
        pacing_watch();
        culprits_watch();
        slrus_watch();
        newest_watch();
        slotwatch_tick();
        codepages_watch();
        warmth_watch();
        feedback_watch();
        cache_move_inherited();
    } else if (channel->replica) {
        rations_watch();
        conflicts_watch();
    }
    WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, cache_trim() ? 0 : TICK_MS, PG_WAIT_EXTENSION);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
    if (ConfigReloadPending) {
        ConfigReloadPending = false;
        ProcessConfigFile(PGC_SIGHUP);
    }
}

void tidemark_unpinner(Datum unused pg_attribute_unused())
{
    /* PostgreSQL's default handler would exit at once, in the middle of changing the cache. */
    pqsignal(SIGTERM, die);
    pqsignal(SIGHUP, SignalHandlerForConfigReload);
    BackgroundWorkerUnblockSignals();
    hugepages_free_unused();
    if (!channel->read_only)
        hugepages_start_watching();
    for (;; tick()) {
        uint64 epoch;

        if (!cache_end_epoch(&epoch))
            continue;
        if (!channel->read_only)
            pins_look_at_running();
        /* A fetch would lack what the record that is under way has done to a page. */
        for (XLogRecPtr end = channel->replica ? replay_under_way() : InvalidXLogRecPtr; channel->replayed < end;)
            tick();
        cache_unpin(epoch, channel->read_only ? InvalidXLogRecPtr : ring_flush());
    }
}

void unpinner_init(void)
{
    if (max_worker_processes < 1)
        ereport(FATAL, errmsg("Tidemark needs max_worker_processes to be at least 1"));
    register_worker("tidemark unpinner", "tidemark_unpinner", 1, 0);
}
