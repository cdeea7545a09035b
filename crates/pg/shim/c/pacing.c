/*
 * Slows a transaction that writes WAL faster than the pageservers take it in, and no other. Slows and then
 * refuses all writers as the safekeepers' disks fill.
 *
 * Every fresh query waits until a pageserver has applied all WAL before it, whoever wrote that. So
 * while they lag, the unpinner interrupts the transactions that have been running for a while, and
 * those that have written much wait for the lag to pass. They also wait while the pageservers' layers
 * pile up before the bucket, since a full disk would stop ingest for everyone.
 *
 * Every reply waits for the WAL that is written, so reads go on only while the safekeepers can take all of it.
 * When they are down to their reserve, a statement that would write is refused before it has, one that is
 * under way is interrupted, and whatever has written in some other way cannot commit.
 *
 * Bulk writers must wait where they hold no lightweight lock, which is where PostgreSQL processes interrupts.
 * It has no hook there. But when it is told of a parallel worker's message it resets a memory context
 * there, even if there is no such message, and a context can have callbacks.
 */
#include "shim.h"

#include "access/parallel.h"
#include "access/xact.h"
#include "executor/executor.h"
#include "executor/instrument.h"
#include "storage/ipc.h"
#include "storage/proc.h"
#include "storage/procsignal.h"
#include "tcop/pquery.h"
#include "tcop/utility.h"
#include "utils/memutils.h"
#include "utils/wait_event.h"

/* A transaction waits only after it has written so much since it began, or last waited. */
#define BULK_BYTES (256 * 1024)

/* It then gets to run until the next interrupt, so it finishes even if others keep the lag up. */
#define WAIT_MS_MAX 200
#define POLL_MS 2

#define HOST_NAME CppAsString2(HandleParallelMessages)
#define WAIT_CLASS_MASK 0xFF000000

static MemoryContext host;
static uint64 wal_bytes_at_mark;
static ExecutorStart_hook_type next_start_hook;

static bool is_lagging(void)
{
    uint64 limit = channel->bulk_limit;

    return channel->backlog || channel->room_wait_us || channel->no_room || (limit != 0 && channel->written > limit);
}

static bool has_written(void)
{
    return TransactionIdIsValid(GetTopTransactionIdIfAny());
}

static void refuse_without_room(void)
{
    if (channel->no_room)
        ereport(ERROR, errcode(ERRCODE_DISK_FULL), errmsg("cannot write, because the safekeepers' disks are full"),
                errdetail("They keep WAL until the object store has it."),
                errhint("Reads go on, and writes resume as soon as there is room. \"tidemark status\" says why there is none."));
}

/* A transaction that has not written yet holds no row's lock while it waits. */
static void admit_writer(void)
{
    uint64 wait_us = channel->room_wait_us;

    refuse_without_room();
    if (wait_us == 0 || has_written())
        return;
    pgstat_report_wait_start(PG_WAIT_EXTENSION);
    pg_usleep(wait_us);
    pgstat_report_wait_end();
}

static void on_executor_start(QueryDesc *query, int flags)
{
    if ((channel->room_wait_us || channel->no_room) && !(flags & EXEC_FLAG_EXPLAIN_ONLY) && !CommandIsReadOnly(query->plannedstmt))
        admit_writer();
    (next_start_hook ? next_start_hook : standard_ExecutorStart)(query, flags);
}

/* Ending a prepared transaction takes one record, and frees its locks. */
void pacing_admit_utility(Node *statement, bool acts_by_itself)
{
    if (IsA(statement, CopyStmt) ? ((CopyStmt *) statement)->is_from
                                 : IsA(statement, VacuumStmt) || IsA(statement, NotifyStmt) ||
                                       (acts_by_itself && !IsA(statement, TransactionStmt)))
        admit_writer();
}

/* It would only begin again after an error, and log more each time. It gives way to whoever wants its lock. */
static bool must_sit_out(void)
{
    return channel->no_room && MyBackendType == B_AUTOVAC_WORKER && !has_written();
}

/* A vacuum or a concurrent index build writes with no transaction id. A read logs only what it prunes. */
static bool is_writing(Portal portal)
{
    return has_written() || (portal->strategy == PORTAL_MULTI_QUERY && portal->commandTag != CMDTAG_COPY);
}

static void wait_if_bulk(void)
{
    if (pgWalUsage.wal_bytes - wal_bytes_at_mark < BULK_BYTES)
        return;
    /* An error in the middle of a client's message, or between two statements, would be taken for another's. */
    if (ActivePortal != NULL && QueryCancelHoldoffCount == 0 && IsTransactionState() && is_writing(ActivePortal))
        refuse_without_room();
    wal_bytes_at_mark = pgWalUsage.wal_bytes;
    pgstat_report_wait_start(PG_WAIT_EXTENSION);
    for (int64 ms = 0; (ms < WAIT_MS_MAX || must_sit_out()) && is_lagging() && !QueryCancelPending && !ProcDiePending; ms += POLL_MS) {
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
    /* A session that ends drops its temporary tables. */
    if ((event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE) && channel->no_room && has_written() && !proc_exit_inprogress)
        refuse_without_room();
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
        uint32 waits_for = process->wait_event_info & WAIT_CLASS_MASK;
        int pid = process->pid;

        if (pid != 0 && running != InvalidLocalTransactionId && running == last_seen[i] &&
            (waits_for == 0 || waits_for == PG_WAIT_IO || waits_for == PG_WAIT_LWLOCK))
            SendProcSignal(pid, PROCSIG_PARALLEL_MESSAGE, signal_slot_of(process));
        last_seen[i] = running;
    }
}

void pacing_init(void)
{
    RegisterXactCallback(on_transaction_event, NULL);
    next_start_hook = ExecutorStart_hook;
    ExecutorStart_hook = on_executor_start;
}
