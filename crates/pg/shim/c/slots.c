/* Puts each logical slot into the log, whenever PostgreSQL saves, makes or drops it. The next primary boots with what is there. */
#include "stream.h"

#include <fcntl.h>

#include "access/xlog.h"
#include "access/xloginsert.h"
#include "catalog/pg_control.h"
#include "executor/instrument.h"
#include "storage/fd.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"

#define SLOTS "pg_replslot/"

/* pgformat's state/slots.rs reads these. The first is followed by the epoch, a snapshot and the slot's data. */
static const char SAVED_TAG[] = "tidemark.slot.1";
static const char DROPPED_TAG[] = "tidemark.slot.dropped";
/* With no positions after it, this stops a pageserver that knows nothing of slots, and would otherwise forget them. */
static const char SAFE_TAG[] = "tidemark.safe";

StaticAssertDecl(sizeof(ReplicationSlotPersistentData) == 184 && offsetof(ReplicationSlotPersistentData, persistency) == 68 &&
                     offsetof(ReplicationSlotPersistentData, restart_lsn) == 80 && offsetof(ReplicationSlotPersistentData, confirmed_flush) == 96,
                 "pgformat knows this layout");

/*
 * The padding at the end of a slot's data says how far beyond `confirmed_flush` its streams may have come, plus one.
 * Zero, as earlier releases left it, says that there is no bound but the log's end.
 */
#define lead_in(data) ((char *) (data) + sizeof(ReplicationSlotPersistentData) - sizeof(uint32))

StaticAssertDecl(offsetof(ReplicationSlotPersistentData, plugin) + NAMEDATALEN + 2 * sizeof(bool) + sizeof(uint32) <= 184,
                 "the plugin is followed by two flags at most");

#define UNBOUNDED PG_UINT64_MAX

/* Of each slot's last record in this incarnation. It is changed under the lock of the slot's file. */
static struct Logged {
    bool is_known;
    XLogRecPtr restart, confirmed;
    /* No stream has sent a later position. UNBOUNDED from before one begins until it has been seen to end. */
    XLogRecPtr streamed_through;
} *logged;

static uint32 lead_of(XLogRecPtr streamed_through, XLogRecPtr confirmed)
{
    const uint64 lead = streamed_through - Min(streamed_through, confirmed);

    return lead < PG_UINT32_MAX ? lead + 1 : 0;
}

/* An idle cluster stays idle: these records do not count as something that has happened. Nor as the statement's, which room.c would refuse. */
static XLogRecPtr log_record(const char *bytes, size_t length)
{
    const WalUsage statements = pgWalUsage;
    XLogRecPtr end;

    XLogBeginInsert();
    XLogRegisterData(unconstify(char *, bytes), length);
    XLogSetRecordFlags(XLOG_MARK_UNIMPORTANT);
    end = XLogInsert(RM_XLOG_ID, XLOG_NOOP);
    pgWalUsage = statements;
    return end;
}

/* A slot that has not moved since it was made has none. The inventory, and not the disk, says whether there is one. */
static bool append_snapshot(StringInfo record, XLogRecPtr restart)
{
    char path[MAXPGPATH], piece[BLCKSZ];
    ssize_t length = -1;
    int fd, error;

    snprintf(path, sizeof(path), SNAPSHOTS "/%X-%X.snap", LSN_FORMAT_ARGS(restart));
    if ((fd = BasicOpenFile(path, O_RDONLY)) >= 0)
        while ((length = read(fd, piece, sizeof(piece))) > 0)
            appendBinaryStringInfo(record, piece, length);
    error = errno;
    if (fd >= 0)
        close(fd);
    errno = error;
    if (length < 0 && error != ENOENT && error != ESTALE)
        ereport(ERROR, errcode_for_file_access(), errmsg("could not read file \"%s\": %m", path));
    return length == 0 || error == ENOENT;
}

/* The caller holds the lock of the slot's file, so that its records are in the order of its states. */
void slots_log(ReplicationSlot *slot)
{
    struct Logged *last = &logged[number_of_slot(slot)];
    const uint64 epoch = channel->epoch;
    ReplicationSlotPersistentData data;
    StringInfoData record;
    bool is_whole;
    uint32 lead;

    initStringInfo(&record);
    /* A checkpoint removes the snapshot as soon as the slot has moved on. */
    do {
        data = data_of_slot(slot);
        resetStringInfo(&record);
        appendBinaryStringInfo(&record, SAVED_TAG, sizeof(SAVED_TAG));
        appendBinaryStringInfo(&record, (const char *) &epoch, sizeof(epoch));
        is_whole = (last->is_known && last->restart == data.restart_lsn) || append_snapshot(&record, data.restart_lsn);
    } while (!is_whole || data_of_slot(slot).restart_lsn != data.restart_lsn);
    lead = lead_of(last->streamed_through, data.confirmed_flush);
    memcpy(lead_in(&data), &lead, sizeof(lead));
    appendBinaryStringInfo(&record, (char *) &data, sizeof(data));
    XLogFlush(log_record(record.data, record.len));
    *last = (struct Logged) {true, data.restart_lsn, data.confirmed_flush, last->streamed_through};
    pfree(record.data);
}

/* PostgreSQL saves what a consumer has confirmed only now and then. All since would come again after a failover. */
void slots_log_progress(void)
{
    const XLogRecPtr last_change = GetLastImportantRecPtr();

    LWLockAcquire(ReplicationSlotAllocationLock, LW_SHARED);
    for each_slot(slot) {
        struct Logged *last = &logged[number_of_slot(slot)];
        bool has_stream_ended;

        if (!slot->in_use)
            continue;
        LWLockAcquire(&slot->io_in_progress_lock, LW_EXCLUSIVE);
        has_stream_ended = last->streamed_through == UNBOUNDED && slot->active_pid == 0;
        if (has_stream_ended)
            last->streamed_through = GetXLogInsertRecPtr();
        if (!last->is_known || has_stream_ended || (last->confirmed <= last_change && last->confirmed != data_of_slot(slot).confirmed_flush))
            slots_log(slot);
        LWLockRelease(&slot->io_in_progress_lock);
    }
    LWLockRelease(ReplicationSlotAllocationLock);
}

/* Of this process's slot. */
XLogRecPtr slots_streamed_through(void)
{
    XLogRecPtr streamed_through;

    LWLockAcquire(&MyReplicationSlot->io_in_progress_lock, LW_SHARED);
    streamed_through = logged[number_of_slot(MyReplicationSlot)].streamed_through;
    LWLockRelease(&MyReplicationSlot->io_in_progress_lock);
    return streamed_through;
}

/* This record is committed before a stream's first message. Or the next primary would refuse its consumer. */
void slots_note_stream(void)
{
    LWLockAcquire(&MyReplicationSlot->io_in_progress_lock, LW_EXCLUSIVE);
    logged[number_of_slot(MyReplicationSlot)].streamed_through = UNBOUNDED;
    slots_log(MyReplicationSlot);
    LWLockRelease(&MyReplicationSlot->io_in_progress_lock);
}

/* Debezium starts a stream where pg_current_wal_lsn() was at its snapshot. So its answers are kept, each until another takes its place. */
#define TOLD_BITS 20
static _Atomic XLogRecPtr *told;

static _Atomic XLogRecPtr *place_of_told(XLogRecPtr position)
{
    return &told[position * UINT64CONST(0x9E3779B97F4A7C15) >> (64 - TOLD_BITS)];
}

static Datum tell_position(PG_FUNCTION_ARGS)
{
    const Datum position = pg_current_wal_lsn(fcinfo);

    if (channel->epoch != 0)
        *place_of_told(DatumGetUInt64(position)) = DatumGetUInt64(position);
    return position;
}

bool slots_was_told(XLogRecPtr position)
{
    return *place_of_told(position) == position;
}

static Datum advance(PG_FUNCTION_ARGS)
{
    const Datum result = pg_replication_slot_advance(fcinfo);

    slots_log_progress();
    return result;
}

/* One that is being made is in the first free place, and not yet in use. */
static ReplicationSlot *find_slot(const char *name, bool is_in_use)
{
    for each_slot(slot)
        if (slot->in_use == is_in_use && strcmp(NameStr(slot->data.name), name) == 0)
            return slot;
    end_incarnation("PostgreSQL writes a slot that it does not have");
}

static void admit_new(ReplicationSlot *slot)
{
    if (SlotIsPhysical(slot))
        ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("Tidemark does not support physical replication slots"));
    if (slot->data.persistency == RS_TEMPORARY)
        session_pin();
    logged[number_of_slot(slot)] = (struct Logged) {0};
    log_record(SAFE_TAG, sizeof(SAFE_TAG));
}

/* The inventory knows them by this directory's name. */
static void remove_spilled(const char *directory)
{
    DIR *listing = AllocateDir(directory);

    for (struct dirent *file; (file = ReadDirExtended(listing, directory, LOG)) != NULL;) {
        char path[MAXPGPATH];

        snprintf(path, sizeof(path), "%s/%s", directory, file->d_name);
        if (kind_of_own_file(path) == SCRATCH_FILE)
            unlink(path);
    }
    FreeDir(listing);
}

static void log_drop(const char *name)
{
    char record[sizeof(DROPPED_TAG) + NAMEDATALEN];

    memcpy(record, DROPPED_TAG, sizeof(DROPPED_TAG));
    XLogFlush(log_record(record, sizeof(DROPPED_TAG) + strlcpy(record + sizeof(DROPPED_TAG), name, NAMEDATALEN)));
}

/*
 * PostgreSQL makes and drops a slot by renaming its directory, and saves it by renaming its file. Only then does
 * it let go of catalog rows, so no log has their removal without this record.
 */
int slots_rename(const char *from, const char *to)
{
    char name[NAMEDATALEN];
    const char *rest = to + strlen(SLOTS);
    ReplicationSlot *new = NULL;

    if (logged == NULL || strncmp(to, SLOTS, strlen(SLOTS)) != 0)
        return REAL(rename)(from, to);
    strlcpy(name, rest, Min(strcspn(rest, "./") + 1, sizeof(name)));
    rest += strlen(name);
    if (*rest == '\0')
        admit_new(new = find_slot(name, false));
    else if (strcmp(rest, ".tmp") == 0)
        remove_spilled(from);
    if (insist(VITAL_FILE, REAL(rename)(from, to)) < 0)
        return -1;
    if (new != NULL || strcmp(rest, "/state") == 0)
        slots_log(new ?: find_slot(name, true));
    else if (strcmp(rest, ".tmp") == 0)
        log_drop(name);
    return 0;
}

/* Without one of them this primary would vacuum what it needs, and the next would have it again. */
void slots_require_all(void)
{
    uint64 count = 0;

    if (logged == NULL)
        return;
    for each_slot(slot) {
        uint32 lead;

        count += slot->in_use;
        memcpy(&lead, lead_in(&slot->data), sizeof(lead));
        logged[number_of_slot(slot)].streamed_through = lead == 0 ? UNBOUNDED : slot->data.confirmed_flush + lead - 1;
    }
    if (count != channel->slots_at_boot)
        end_incarnation("a replication slot is missing from its directory");
}

void slots_init(void)
{
    slotwatch_init();
    walsender_init();
    if (max_replication_slots == 0)
        return;
    logged = map_zeros(max_replication_slots * sizeof(*logged));
    replace_builtin(F_PG_REPLICATION_SLOT_ADVANCE, advance);
    told = map_zeros(sizeof(*told) << TOLD_BITS);
    replace_builtin(F_PG_CURRENT_WAL_LSN, tell_position);
    decoding_init();
}
