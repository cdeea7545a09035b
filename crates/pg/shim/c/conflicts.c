/*
 * Keeps a read replica's queries from holding up its replay, and the replay from cancelling quick ones.
 *
 * The primary is told of the oldest snapshot that is not *slow*, and keeps the rows for it. A slow one is cancelled as soon
 * as a record conflicts with it. For any other conflict the replay waits for max_standby_streaming_delay.
 */
#include "replica.h"

#include "access/heapam_xlog.h"
#include "access/nbtxlog.h"
#include "access/xlogrecovery.h"
#include "access/xlogutils.h"
#include "storage/bufmgr.h"
#include "storage/proc.h"
#include "storage/procarray.h"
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

/* The newest xmin of the snapshots that have had their time. */
static _Atomic TransactionId *overdue_xmin;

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
    const TransactionId overdue = *overdue_xmin;
    TransactionId horizon;

    if (TransactionIdIsValid(overdue) && TransactionIdIsNormal(horizon = horizon_of(reader)))
        cancel_up_to(TransactionIdOlder(horizon, overdue), file_of_block(XLogRecGetBlock(reader, 0)).dbNode);
    count_delay_from_now();
}

/*
 * An index-only scan keeps its leaf pinned, so that no vacuum removes the rows of the entries that it has copied.
 * The primary's vacuum waits for every leaf. Redo waits only for those that change, and a split moves entries to another.
 */
void conflicts_finish(XLogReaderState *reader)
{
    const uint8 kind = XLogRecGetInfo(reader) & XLR_RMGR_INFO_MASK;
    const DecodedBkpBlock *left = XLogRecGetBlock(reader, 0);
    Buffer leaf;

    if (XLogRecGetRmid(reader) != RM_BTREE_ID || (kind != XLOG_BTREE_SPLIT_L && kind != XLOG_BTREE_SPLIT_R) ||
        ((xl_btree_split *) XLogRecGetData(reader))->level != 0 || BufferIsLocal(left->prefetch_buffer))
        return;
    leaf = XLogReadBufferExtended(file_of_block(left), MAIN_FORKNUM, left->blkno, RBM_NORMAL, left->prefetch_buffer);
    LockBufferForCleanup(leaf);
    UnlockReleaseBuffer(leaf);
}

/* Whether the replay has asked this backend to make way. */
bool conflicts_blame_me(void)
{
    return channel->replica && InterruptPending && MyProc != NULL && (MyProc->recoveryConflictPending || HoldingBufferPinThatDelaysRecovery());
}

/* A backend whose client does not read heeds no cancel, and would stop the replay for ever. */
void conflicts_note_sleep(uint32 event)
{
    if (event == WAIT_EVENT_CLIENT_WRITE && conflicts_blame_me()) {
        ProcDiePending = true;
        SetLatch(MyLatch);
    }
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

/* A backend within one long call heeds no cancel, and cannot be ended alone. A boot is over sooner than the others' waits. */
static void end_if_unheeded(bool is_anyone_cancelled, uint64 now_ms)
{
    static XLogRecPtr stuck_at;
    static uint64 since_ms;
    /* PostgreSQL cancels the holder of a pin too once the delay has passed, but marks no backend for it. */
    const bool awaits_pin = max_standby_streaming_delay >= 0 && GetStartupBufferPinWaitBufId() >= 0;
    const uint64 limit_ms = UNHEEDED_MS_MAX + (is_anyone_cancelled ? 0 : (uint64) max_standby_streaming_delay);

    if (!(is_anyone_cancelled || awaits_pin) || channel->replayed != stuck_at || replay_under_way() <= stuck_at) {
        stuck_at = channel->replayed;
        since_ms = now_ms;
    } else if (now_ms - since_ms > limit_ms) {
        end_incarnation("a query is in the way of the replay, and heeds no cancel");
    }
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
    bool is_anyone_cancelled = false;

    seen = seen ?: palloc0(MaxBackends * sizeof(*seen));
    for (int number = 0; number < MaxBackends; number++) {
        const volatile PGPROC *process = GetPGProcByNumber(number);
        const TransactionId xmin = process->xmin;
        int64 age_ms;

        is_anyone_cancelled |= process->recoveryConflictPending && local_transaction_of(process) != InvalidLocalTransactionId;
        if (seen[number].xmin != xmin || seen[number].transaction != local_transaction_of(process))
            seen[number] = (__typeof__(*seen)) {xmin, local_transaction_of(process), now_ms};
        if (!TransactionIdIsValid(xmin))
            continue;
        if ((age_ms = now_ms - seen[number].since_ms) < snapshot_time_ms)
            needed = TransactionIdOlder(needed, xmin);
        else if (max_standby_streaming_delay >= 0 && age_ms >= max_standby_streaming_delay && TransactionIdFollows(xmin, overdue))
            overdue = xmin;
    }
    end_if_unheeded(is_anyone_cancelled, now_ms);
    *overdue_xmin = overdue;
    channel->replicas_xmin = needed;
    channel->replicas_xmin_at = position;
}

/* The setting is known on a primary too, so that ALTER SYSTEM takes it. */
void conflicts_init(void)
{
    DefineCustomIntVariable("tidemark.replica_snapshot_time", "For how long the primary keeps dead rows for a query on a read replica.", NULL,
                            &snapshot_time_ms, 1000, 0, INT_MAX, PGC_SIGHUP, GUC_UNIT_MS, NULL, NULL, NULL);
    if (channel->replica)
        overdue_xmin = map_zeros(sizeof(*overdue_xmin));
}
