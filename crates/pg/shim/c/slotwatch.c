/* Bounds what slots hold back: it warns, then invalidates, and tells the supervisor how near each is to that. The unpinner runs it. */
#include "stream.h"

#include <signal.h>

#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "common/string.h"
#include "postmaster/autovacuum.h"
#include "storage/fd.h"
#include "storage/standby.h"
#include "utils/guc.h"

#define LOOK_EVERY_NS NS_PER_SECOND
#define REMOVALS_PER_LOOK_MAX 1000

/* A slot restarts at a record of running transactions. PostgreSQL's come every 15 s, and all since is read again after a failover. */
#define RESTART_POINT_BYTES (16 << 20)

#if IS_18
#define is_invalid(data) ((data).invalidated != RS_INVAL_NONE)
#else
#define is_invalid(data) ((data).invalidated_at != InvalidXLogRecPtr)
#endif

static int xid_age_max;

/* What a slot holds back, and may. */
typedef struct {
    uint64 bytes, bytes_max, xids, xids_max;
} Burden;

static Burden burden_of(const ReplicationSlotPersistentData *data)
{
    const XLogRecPtr end = GetXLogInsertRecPtr();
    const bool holds = !is_invalid(*data) && data->restart_lsn != InvalidXLogRecPtr;

    return (Burden) {
        .bytes = holds ? end - data->restart_lsn : 0,
        .bytes_max = max_slot_wal_keep_size_mb < 0 ? PG_INT64_MAX : (uint64) max_slot_wal_keep_size_mb << 20,
        .xids = holds && TransactionIdIsNormal(data->catalog_xmin) ? (uint32) (ReadNextTransactionId() - data->catalog_xmin) : 0,
        .xids_max = xid_age_max,
    };
}

/* From autovacuum's limit on, it goes through the catalogs again and again in vain. */
static bool is_at_risk(Burden it)
{
    return it.bytes > it.bytes_max / 2 || it.xids > Min(it.xids_max / 2, (uint64) autovacuum_freeze_max_age);
}

static void complain(const ReplicationSlotPersistentData *data, const char *what, Burden it)
{
    ereport(LOG, errmsg("replication slot \"%s\" %s", NameStr(data->name), what),
            errdetail("It holds back " UINT64_FORMAT " MB of WAL, where max_slot_wal_keep_size is %d MB, and the catalog rows of " UINT64_FORMAT
                      " transactions, where tidemark.max_slot_xid_age is %d.",
                      it.bytes >> 20, max_slot_wal_keep_size_mb, it.xids, xid_age_max));
}

/* False if its user must end first. Under the lock nobody takes it, nor lets go of its catalog rows before its record is in the log. */
static bool invalidate(ReplicationSlot *slot)
{
    pid_t user;

    LWLockAcquire(ReplicationSlotControlLock, LW_EXCLUSIVE);
    LWLockAcquire(&slot->io_in_progress_lock, LW_EXCLUSIVE);
    SpinLockAcquire(&slot->mutex);
    if ((user = slot->active_pid) == 0) {
#if IS_18
        slot->data.invalidated = RS_INVAL_WAL_REMOVED;
        slot->last_saved_restart_lsn = InvalidXLogRecPtr;
#else
        slot->data.invalidated_at = slot->data.restart_lsn;
#endif
        slot->data.restart_lsn = InvalidXLogRecPtr;
    }
    SpinLockRelease(&slot->mutex);
    if (user == 0)
        slots_log(slot);
    else
        kill(user, SIGTERM);
    LWLockRelease(&slot->io_in_progress_lock);
    LWLockRelease(ReplicationSlotControlLock);
    ReplicationSlotsComputeRequiredXmin(false);
    ReplicationSlotsComputeRequiredLSN();
    return user == 0;
}

/* False if it has to be looked at again at once. */
static bool look_at(ReplicationSlot *slot, bool *was_at_risk)
{
    const ReplicationSlotPersistentData data = data_of_slot(slot);
    const Burden burden = burden_of(&data);

    if (is_at_risk(burden) && !*was_at_risk)
        complain(&data, "is far behind, and will be invalidated unless it is read", burden);
    *was_at_risk = is_at_risk(burden);
    if (burden.bytes <= burden.bytes_max && burden.xids <= burden.xids_max)
        return true;
    if (!invalidate(slot))
        return false;
    complain(&data, "has been invalidated", burden);
    return true;
}

/* The primary's stream/watch.rs reads it. */
static void describe(ReplicationSlot *slot, FILE *report)
{
    const ReplicationSlotPersistentData data = data_of_slot(slot);
    const Burden it = burden_of(&data);

    fprintf(report, "%s %d %d %d " UINT64_FORMAT " " UINT64_FORMAT " " UINT64_FORMAT " " UINT64_FORMAT " " UINT64_FORMAT "\n", NameStr(data.name),
            slot->active_pid != 0, is_invalid(data), is_at_risk(it), data.confirmed_flush, it.bytes, it.bytes_max, it.xids, it.xids_max);
}

/* No decoder reads the local copy, which a checkpoint would keep for the slots. */
static void remove_old_segments(void)
{
    static XLogRecPtr last_redo;
    XLogRecPtr redo, start;
    TimeLineID unused;
    DIR *listing;

    GetOldestRestartPoint(&redo, &unused);
    if (redo == last_redo)
        return;
    last_redo = redo;
    listing = AllocateDir(XLOGDIR);
    for (struct dirent *file; (file = ReadDirExtended(listing, XLOGDIR, LOG)) != NULL;) {
        char path[MAXPGPATH];

        snprintf(path, sizeof(path), XLOGDIR "/%s", file->d_name);
        if (is_log_segment(path, &start) && start + 2 * DEFAULT_XLOG_SEG_SIZE <= redo)
            unlink(path);
    }
    FreeDir(listing);
}

/* A decoder may come to restart at any later one that it has seen. A slot that has none keeps only these two, and makes the rest again. */
static bool is_snapshot_needed(XLogRecPtr position)
{
    bool is_needed = false;

    for each_slot(slot) {
        SpinLockAcquire(&slot->mutex);
        is_needed |= slot->in_use && (slot->data.restart_lsn == position || slot->candidate_restart_lsn == position ||
                                      (slot->active_pid != 0 && slot->data.restart_lsn <= position));
        SpinLockRelease(&slot->mutex);
    }
    return is_needed;
}

/* PostgreSQL would keep all that other slots have made since the oldest. Under the lock no slot comes into use. */
static void remove_needless_snapshots(void)
{
    DIR *listing = AllocateDir(SNAPSHOTS);
    int removed = 0;

    for (struct dirent *file; removed < REMOVALS_PER_LOOK_MAX && (file = ReadDirExtended(listing, SNAPSHOTS, LOG)) != NULL;) {
        char path[MAXPGPATH];
        uint32 high, low;

        if (!pg_str_endswith(file->d_name, ".snap") || sscanf(file->d_name, "%X-%X", &high, &low) != 2 ||
            is_snapshot_needed((uint64) high << 32 | low))
            continue;
        snprintf(path, sizeof(path), SNAPSHOTS "/%s", file->d_name);
        LWLockAcquire(ReplicationSlotControlLock, LW_EXCLUSIVE);
        removed += !is_snapshot_needed((uint64) high << 32 | low) && unlink(path) == 0;
        LWLockRelease(ReplicationSlotControlLock);
    }
    FreeDir(listing);
}

void slotwatch_tick(void)
{
    static uint64 due_ns;
    static XLogRecPtr restart_point;
    static bool *at_risk;
    bool is_any_active = false;
    FILE *report;

    if (max_replication_slots == 0 || now_ns(CLOCK_MONOTONIC) < due_ns || RecoveryInProgress())
        return;
    due_ns = now_ns(CLOCK_MONOTONIC) + LOOK_EVERY_NS;
    at_risk = at_risk ?: palloc0(max_replication_slots * sizeof(*at_risk));
    slots_log_progress();
    if ((report = fopen(SLOTS_FILE ".new", "w")) != NULL)
        fprintf(report, UINT64_FORMAT " " UINT64_FORMAT "\n", GetXLogInsertRecPtr(), ReadNextFullTransactionId().value);
    LWLockAcquire(ReplicationSlotAllocationLock, LW_SHARED);
    for each_slot(slot) {
        if (!slot->in_use)
            continue;
        if (!look_at(slot, &at_risk[number_of_slot(slot)]))
            due_ns = 0;
        if (report != NULL)
            describe(slot, report);
        is_any_active |= slot->active_pid != 0;
    }
    LWLockRelease(ReplicationSlotAllocationLock);
    if (report != NULL && fclose(report) == 0)
        rename(SLOTS_FILE ".new", SLOTS_FILE);
    if (is_any_active && GetXLogInsertRecPtr() > restart_point + RESTART_POINT_BYTES)
        restart_point = LogStandbySnapshot();
    remove_old_segments();
    remove_needless_snapshots();
}

void slotwatch_init(void)
{
    DefineCustomIntVariable("tidemark.max_slot_xid_age", "A replication slot that is more transactions behind is invalidated.", NULL,
                            &xid_age_max, 1000000000, 1000, 1500000000, PGC_SIGHUP, 0, NULL, NULL, NULL);
}
