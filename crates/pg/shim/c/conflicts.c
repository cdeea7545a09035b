/*
 * Keeps a read replica's queries from holding up its replay, and the replay from cancelling quick ones.
 *
 * The primary is told of the oldest snapshot that is not *slow*, and keeps the rows for it. A slow one is cancelled as soon
 * as a record conflicts with it. For any other conflict the replay waits for max_standby_streaming_delay.
 */
#include "replica.h"

#include <sys/socket.h>

#include "access/heapam_xlog.h"
#include "access/nbtxlog.h"
#include "access/xlogrecovery.h"
#include "access/xlogutils.h"
#include "libpq/libpq-be.h"
#include "storage/bufmgr.h"
#include "storage/ipc.h"
#include "storage/proc.h"
#include "storage/procarray.h"
#include "storage/procsignal.h"
#include "storage/standby.h"
#include "utils/guc.h"
#include "utils/timestamp.h"
#include "utils/wait_event.h"

/* A replay that has not been level for so many delays waits only for that part of one, so that it catches up. */
#define HURRY_AFTER_DELAYS 10

#define UNHEEDED_MS_MAX 2000
#define WAIT_US 100
#define WAITS_PER_SIGNAL 50

static int snapshot_time_ms;

static struct {
    /* The newest xmin of the snapshots that have had their time. */
    _Atomic TransactionId overdue_xmin;
    PGPROC *_Atomic replayer;
    /* The end of the last record that has waited out its delay: for a pin, or for all backends to close their files, as to drop a database. */
    _Atomic uint64 pin_overdue_at, barrier_overdue_at;
} *shared;

static TimestampTz level_at;

void conflicts_note_level(void)
{
    level_at = GetCurrentTimestamp();
}

/* PostgreSQL counts from when it opened the segment, as for an archive. */
static void count_delay_from_now(void)
{
    const TimestampTz now = GetCurrentTimestamp();
    int64 delay_ms = max_standby_streaming_delay;
    TimestampTz opened_at;
    bool unused;

    if ((now - level_at) / 1000 > HURRY_AFTER_DELAYS * delay_ms)
        delay_ms /= HURRY_AFTER_DELAYS;
    GetXLogReceiptTime(&opened_at, &unused);
    max_standby_archive_delay = max_standby_streaming_delay < 0 ? -1 : Min(Max((now - opened_at) / 1000 + delay_ms, 0), INT_MAX);
}

/* The newest transaction whose rows the record removes, for the usual kinds. The others wait for a slow query as for any. */
static TransactionId horizon_of(XLogReaderState *reader)
{
    const uint8 heap = XLogRecGetRmid(reader) == RM_HEAP2_ID ? XLogRecGetInfo(reader) & XLOG_HEAP_OPMASK : 0;
    const char *data = XLogRecGetData(reader), *field = NULL;
    TransactionId horizon = InvalidTransactionId;

    if (heap == XLOG_HEAP2_VISIBLE || (XLogRecGetRmid(reader) == RM_BTREE_ID && XLogRecGetInfo(reader) == XLOG_BTREE_DELETE))
        field = data;
#if IS_18
    if (heap >= XLOG_HEAP2_PRUNE_ON_ACCESS && heap <= XLOG_HEAP2_PRUNE_VACUUM_CLEANUP && (((xl_heap_prune *) data)->flags & XLHP_HAS_CONFLICT_HORIZON))
        field = data + SizeOfHeapPrune;
#else
    if (heap == XLOG_HEAP2_PRUNE)
        field = data;
#endif
    if (field != NULL)
        memcpy(&horizon, field, sizeof(horizon));
    return horizon;
}

static void cancel_up_to(TransactionId xmin, Oid database)
{
    for (VirtualTransactionId *it = GetConflictingVirtualXIDs(xmin, database); VirtualTransactionIdIsValid(*it); it++) {
        for (int waits = 0; !VirtualXactLock(*it, false); waits++) {
            if (waits % WAITS_PER_SIGNAL == 0)
                CancelVirtualTransaction(*it, PROCSIG_RECOVERY_CONFLICT_SNAPSHOT);
            exit_if_fenced();
            pg_usleep(WAIT_US);
        }
    }
}

void conflicts_prepare(XLogReaderState *reader)
{
    const TransactionId overdue = shared->overdue_xmin;
    TransactionId horizon;

    if (shared->replayer == NULL)
        shared->replayer = MyProc;
    if (TransactionIdIsValid(overdue) && TransactionIdIsNormal(horizon = horizon_of(reader)))
        cancel_up_to(TransactionIdOlder(horizon, overdue), file_of_block(XLogRecGetBlock(reader, 0)).dbNode);
    count_delay_from_now();
}

/* Whether a B-tree's record may take entries off the leaf that is its first block, and not wait for that leaf's pins. */
static bool may_take_entries_unseen(XLogReaderState *reader)
{
    switch (XLogRecGetInfo(reader) & XLR_RMGR_INFO_MASK) {
    case XLOG_BTREE_INSERT_LEAF:
    case XLOG_BTREE_INSERT_UPPER:
    case XLOG_BTREE_INSERT_META:
    case XLOG_BTREE_INSERT_POST:
    case XLOG_BTREE_DEDUP:
    case XLOG_BTREE_NEWROOT:
    case XLOG_BTREE_META_CLEANUP:
    /* Its own redo waits. */
    case XLOG_BTREE_VACUUM:
    /* The leaf is empty by then. */
    case XLOG_BTREE_MARK_PAGE_HALFDEAD:
    case XLOG_BTREE_UNLINK_PAGE:
    case XLOG_BTREE_UNLINK_PAGE_META:
    case XLOG_BTREE_REUSE_PAGE:
        return false;
    case XLOG_BTREE_SPLIT_L:
    case XLOG_BTREE_SPLIT_R:
        return ((xl_btree_split *) XLogRecGetData(reader))->level == 0;
    default:
        return true;
    }
}

/*
 * An index-only scan keeps its leaf pinned, so that no vacuum removes the rows of the entries that it has copied.
 * The primary's vacuum waits for every leaf. Its redo waits only for those that it changes, which the entries may have left before.
 */
void conflicts_finish(XLogReaderState *reader)
{
    const DecodedBkpBlock *block = XLogRecGetBlock(reader, 0);
    Buffer leaf;

    if (XLogRecGetRmid(reader) != RM_BTREE_ID || !may_take_entries_unseen(reader) || BufferIsLocal(block->prefetch_buffer))
        return;
    leaf = XLogReadBufferExtended(file_of_block(block), MAIN_FORKNUM, block->blkno, RBM_NORMAL, block->prefetch_buffer);
    LockBufferForCleanup(leaf);
    UnlockReleaseBuffer(leaf);
}

bool conflicts_barrier_awaits_me(void)
{
    return channel->replica && ProcSignalBarrierPending && shared->barrier_overdue_at > channel->replayed;
}

/* Whether the replay has asked this backend to make way. For a pin 18 marks nobody, and the pending interrupt may be any other. */
bool conflicts_blame_me(void)
{
    return channel->replica && InterruptPending && MyProc != NULL &&
           (MyProc->recoveryConflictPending || conflicts_barrier_awaits_me() ||
            (shared->pin_overdue_at > channel->replayed && HoldingBufferPinThatDelaysRecovery()));
}

/* A backend that waits for its client, other than between requests, heeds nothing but its own end. It would stop the replay for ever. */
void conflicts_note_sleep(uint32 event)
{
    if (!channel->replica || wait_class_of(event) != PG_WAIT_CLIENT || MyProcPort == NULL)
        return;
    if (ProcSignalBarrierPending && CritSectionCount == 0 && !proc_exit_inprogress)
        ProcessProcSignalBarrier();
    /* If its latch is set, it has yet to look at the signal. */
    if (!conflicts_blame_me() || ((volatile Latch *) MyLatch)->is_set)
        return;
    ProcDiePending = true;
    SetLatch(MyLatch);
    /* While it reports an error, it does not heed even that. */
    if (InterruptHoldoffCount > 0)
        shutdown(MyProcPort->sock, SHUT_RDWR);
}

static TransactionId xmin_of_new_snapshot(void)
{
    static SnapshotData snapshot = {.snapshot_type = SNAPSHOT_MVCC};

    if (snapshot.xip == NULL)
        InitProcessPhase2();
    GetSnapshotData(&snapshot);
    MyProc->xmin = InvalidTransactionId;
    return snapshot.xmin;
}

/* What the backends are doing, as of one look. */
typedef struct {
    bool is_anyone_cancelled, is_anyone_reading;
} Backends;

/* A boot would wait for the same pages. The supervisor bounds that wait, once the pageservers have caught up. */
static bool is_for_a_page(uint32 event, Backends backends)
{
    return wait_class_of(event) == PG_WAIT_IO || is_for_anothers_read(event) || (wait_class_of(event) == PG_WAIT_LWLOCK && backends.is_anyone_reading);
}

/* The waits that max_standby_streaming_delay allows. */
static bool is_for_a_query(uint32 event)
{
    return wait_class_of(event) == PG_WAIT_LOCK || event == WAIT_EVENT_BUFFER_PIN || event == WAIT_EVENT_RECOVERY_CONFLICT_SNAPSHOT;
}

/*
 * A record may work, wait for a page, and wait out the delay. Whatever else holds it up is a backend that heeds no signal, as within
 * one long call, and that cannot be ended alone. A boot is over sooner than the others' waits.
 */
static void bound_wait(Backends backends, uint64 now_ms)
{
    static XLogRecPtr stuck_at;
    static uint64 stuck_since_ms, excused_at_ms;
    const XLogRecPtr under_way = replay_under_way();
    PGPROC *const replayer = shared->replayer;
    /* A wait for a pin is many sleeps. */
    const uint32 event = replayer == NULL ? 0 : GetStartupBufferPinWaitBufId() >= 0 ? WAIT_EVENT_BUFFER_PIN : ((volatile PGPROC *) replayer)->wait_event_info;
    bool is_within_delay;

    if (channel->replayed != stuck_at || under_way <= stuck_at) {
        stuck_at = channel->replayed;
        stuck_since_ms = excused_at_ms = now_ms;
    }
    is_within_delay = max_standby_streaming_delay < 0 || now_ms - stuck_since_ms <= (uint64) max_standby_streaming_delay;
    if (event == WAIT_EVENT_PROC_SIGNAL_BARRIER && (!is_within_delay || now_ms - stuck_since_ms > UNHEEDED_MS_MAX / 4))
        shared->barrier_overdue_at = under_way;
    if (event == WAIT_EVENT_BUFFER_PIN && !is_within_delay) {
        shared->pin_overdue_at = under_way;
        /* PostgreSQL cancels the holders of a pin only once. Woken, it cancels those that have come since. */
        SetLatch(&replayer->procLatch);
    }
    if (is_for_a_page(event, backends) || (!backends.is_anyone_cancelled && (event == 0 || (is_for_a_query(event) && is_within_delay))))
        excused_at_ms = now_ms;
    if (now_ms - excused_at_ms > UNHEEDED_MS_MAX)
        end_incarnation("a query is in the way of the replay, and heeds no cancel");
}

/* For the unpinner. A snapshot that is taken during this look is no older than the unpinner's own. */
void conflicts_watch(void)
{
    static struct {
        TransactionId xmin;
        LocalTransactionId transaction;
        uint64 since_ms;
    } *seen;
    const uint64 now_ms = now_ns(CLOCK_MONOTONIC) / 1000000;
    const XLogRecPtr position = channel->replayed;
    TransactionId needed = xmin_of_new_snapshot(), overdue = InvalidTransactionId;
    Backends backends = {0};

    seen = seen ?: palloc0(MaxBackends * sizeof(*seen));
    for (int number = 0; number < MaxBackends; number++) {
        const volatile PGPROC *process = GetPGProcByNumber(number);
        const TransactionId xmin = process->xmin;
        int64 age_ms;

        backends.is_anyone_cancelled |= process->recoveryConflictPending && local_transaction_of(process) != InvalidLocalTransactionId;
        backends.is_anyone_reading |= process->wait_event_info == WAIT_EVENT_DATA_FILE_READ;
        if (seen[number].xmin != xmin || seen[number].transaction != local_transaction_of(process))
            seen[number] = (__typeof__(*seen)) {xmin, local_transaction_of(process), now_ms};
        if (!TransactionIdIsValid(xmin))
            continue;
        if ((age_ms = now_ms - seen[number].since_ms) < snapshot_time_ms)
            needed = TransactionIdOlder(needed, xmin);
        else if (max_standby_streaming_delay >= 0 && age_ms >= max_standby_streaming_delay && TransactionIdFollows(xmin, overdue))
            overdue = xmin;
    }
    bound_wait(backends, now_ms);
    shared->overdue_xmin = overdue;
    channel->replicas_xmin = needed;
    channel->replicas_xmin_at = position;
}

/* The setting is known on a primary too, so that ALTER SYSTEM takes it. */
void conflicts_init(void)
{
    DefineCustomIntVariable("tidemark.replica_snapshot_time", "For how long the primary keeps dead rows for a query on a read replica.", NULL,
                            &snapshot_time_ms, 1000, 0, INT_MAX, PGC_SIGHUP, GUC_UNIT_MS, NULL, NULL, NULL);
    if (channel->replica)
        shared = map_zeros(sizeof(*shared));
}
