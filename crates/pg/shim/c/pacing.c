/*
 * Slows a transaction that writes WAL faster than the pageservers take it in, and no other.
 *
 * Every fresh query waits until a pageserver has applied all WAL before it, whoever wrote that. So
 * while they lag, the unpinner interrupts the transactions that have been running for a while, and
 * those that have written much wait for the lag to pass. They also wait while the pageservers' layers
 * pile up before the bucket, since a full disk would stop ingest for everyone.
 *
 * They wait too as the safekeepers' disks fill. room.c stops them once those are full.
 *
 * Bulk writers must wait where they hold no lightweight lock, which is where PostgreSQL processes interrupts.
 * It has no hook there. But when it is told of a parallel worker's message it resets a memory context
 * there, even if there is no such message, and a context can have callbacks.
 */
#include "shim.h"

#include "access/parallel.h"
#include "access/xact.h"
#include "executor/instrument.h"
#include "storage/proc.h"
#include "storage/procsignal.h"
#include "utils/memutils.h"
#include "utils/wait_event.h"

/* A transaction waits only after it has written so much since it began, or last waited. */
#define BULK_BYTES (256 * 1024)

/* It then gets to run until the next interrupt, so it finishes even if others keep the lag up. */
#define WAIT_MS_MAX 200
#define POLL_MS 2

#define HOST_NAME CppAsString2(HandleParallelMessages)

static MemoryContext host;
static uint64 wal_bytes_at_mark;

static bool is_lagging(void)
{
    uint64 limit = channel->bulk_limit;

    return channel->backlog || channel->room_wait_us || channel->no_room || (limit != 0 && channel->written > limit);
}

static void wait_if_bulk(void)
{
    if (pgWalUsage.wal_bytes - wal_bytes_at_mark < BULK_BYTES)
        return;
    wal_bytes_at_mark = pgWalUsage.wal_bytes;
    pgstat_report_wait_start(PG_WAIT_EXTENSION);
    for (int64 ms = 0; ms < WAIT_MS_MAX && is_lagging() && !QueryCancelPending && !ProcDiePending; ms += POLL_MS) {
        pg_usleep(POLL_MS * 1000);
        channel->paced_ms += POLL_MS;
    }
    pgstat_report_wait_end();
}

/*
 * A callback runs once, and one that registered itself again would run for ever. A reset first deletes the
 * host's children and then calls its own callbacks, so each of these two sets up the other.
 */
static void add_child(void);

static bool is_for_extending(const LOCKTAG *tag, LOCKMASK held pg_attribute_unused())
{
    return tag->locktag_type == LOCKTAG_RELATION_EXTEND;
}

static void on_host_reset(void *unused pg_attribute_unused())
{
    add_child();
    /* 15 processes interrupts under this lock, and every other writer of the relation would wait too. */
    if (has_lock_that(is_for_extending))
        return;
    room_check_interrupted();
    wait_if_bulk();
    pgstat_report_wait_start(PG_WAIT_EXTENSION);
    courtesy_give_way();
    pgstat_report_wait_end();
}

/* A load would log megabytes between two of the unpinner's interrupts, so it interrupts itself. */
void pacing_note_extension(void)
{
    if (host != NULL && courtesy_is_due())
        InterruptPending = ParallelMessagePending = true;
}

static void on_child_deleted(void *unused pg_attribute_unused())
{
    static MemoryContextCallback callback = {.func = on_host_reset};

    MemoryContextRegisterResetCallback(host, &callback);
}

static void add_child(void)
{
    static MemoryContextCallback callback = {.func = on_child_deleted};

    MemoryContextRegisterResetCallback(AllocSetContextCreate(host, "tidemark pacing", ALLOCSET_SMALL_SIZES), &callback);
}

/* If the host is not found, nobody is slowed here, and the supervisor slows all writers when it must. */
static void install(void)
{
    HandleParallelMessages();
    for (host = TopMemoryContext->firstchild; host != NULL && strcmp(host->name, HOST_NAME) != 0;)
        host = host->nextchild;
    if (host != NULL)
        add_child();
}

static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    static bool is_installed;

    /* A load in batches may end each before it is interrupted. */
    if (event == XACT_EVENT_PRE_COMMIT && MyBackendType == B_BACKEND && !channel->no_room)
        wait_if_bulk();
    wal_bytes_at_mark = pgWalUsage.wal_bytes;
    if (!is_installed && event == XACT_EVENT_PRE_COMMIT) {
        is_installed = true;
        install();
    }
}

/* For the unpinner, at each of its ticks. */
void pacing_watch(void)
{
    static LocalTransactionId *last_seen;

    if (!is_lagging() && !is_crowded())
        return;
    if (last_seen == NULL)
        last_seen = MemoryContextAllocZero(TopMemoryContext, MaxBackends * sizeof(*last_seen));
    for (int i = 0; i < MaxBackends; i++) {
        volatile PGPROC *process = &ProcGlobal->allProcs[i];
        LocalTransactionId running = local_transaction_of(process);
        uint32 event = process->wait_event_info, waits_for = wait_class_of(event);
        int pid = process->pid;

        if (pid != 0 && running != InvalidLocalTransactionId && running == last_seen[i] &&
            (waits_for == 0 || waits_for == PG_WAIT_IO || waits_for == PG_WAIT_LWLOCK || (channel->no_room && event == WAIT_EVENT_VACUUM_DELAY)))
            SendProcSignal(pid, PROCSIG_PARALLEL_MESSAGE, signal_slot_of(process));
        last_seen[i] = running;
    }
}

void pacing_init(void)
{
    RegisterXactCallback(on_transaction_event, NULL);
}
