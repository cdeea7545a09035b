/*
 * A read replica's replay. The startup process reads the committed log from the ring, which the supervisor fills,
 * and each record goes through here on its way to PostgreSQL's own routine.
 */
#include "replica.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include "access/xlog_internal.h"
#include "catalog/pg_control.h"
#include "postmaster/startup.h"
#include "storage/procarray.h"
#include "storage/shmem.h"
#include "utils/wait_event.h"

#if IS_18
#define HandleStartupProcInterrupts ProcessStartupProcInterrupts
#endif

static struct {
    /* The end of the record that is being replayed, or of the last. */
    _Alignas(64) _Atomic uint64 under_way;
    /* The least position that anyone sleeps for, and how often the sleepers have been woken. A futex. */
    _Alignas(64) _Atomic uint64 awaited;
    _Atomic uint64 wakings;
} *shared;

static void (*stock_redo[RM_MAX_BUILTIN_ID + 1])(XLogReaderState *);
static XLogPageReadCB stock_read;
static bool is_copying;

/* Only in the startup process, and once the made-up log of the boot is behind it. */
bool replay_has_begun(void)
{
    return stock_read != NULL;
}

/* While it makes a database from a template. The pageservers have the copy's pages, so only their number matters. */
bool replay_is_copying(void)
{
    return is_copying;
}

XLogRecPtr replay_under_way(void)
{
    return shared->under_way;
}

/* It may return false early. */
bool replay_has_reached(XLogRecPtr position, uint64 wait_ns)
{
    const uint64 wakings = shared->wakings;

    if (channel->replayed >= position)
        return true;
    for (uint64 seen = shared->awaited; seen > position && !atomic_compare_exchange_weak(&shared->awaited, &seen, position);)
        ;
    if (channel->replayed < position)
        wait_for_change_within(&shared->wakings, wakings, wait_ns);
    return channel->replayed >= position;
}

static void publish(XLogRecPtr end)
{
    channel->replayed = end;
    if (end < shared->awaited)
        return;
    shared->awaited = PG_UINT64_MAX;
    shared->wakings++;
    syscall(SYS_futex, &shared->wakings, FUTEX_WAKE, INT_MAX);
}

/* What lies beyond the ring's end is an earlier lap's, and the reader is told not to look there. */
ssize_t replay_read(char *bytes, size_t length, XLogRecPtr page)
{
    memcpy(bytes, (char *) channel + RING_OFFSET + page % RING_BYTES, length);
    return length;
}

static void await_log(XLogRecPtr needed)
{
    channel->replay_is_idle = 1;
    for (uint64 written; (written = channel->written) < needed;) {
        KnownAssignedTransactionIdsIdleMaintenance();
        pgstat_report_wait_start(WAIT_EVENT_RECOVERY_WAL_STREAM);
        wait_for_change(&channel->written, written, FUTEX_BITSET_MATCH_ANY);
        pgstat_report_wait_end();
        exit_if_fenced();
        HandleStartupProcInterrupts();
    }
    channel->replay_is_idle = 0;
    conflicts_note_level();
}

/* PostgreSQL's own takes a page of a file for whole, and polls for more. */
static int read_page(XLogReaderState *reader, XLogRecPtr page, int needed, XLogRecPtr record, char *bytes)
{
    int length;

    /* A reader goes back only for a record that it has found invalid. */
    if (page < channel->consumed || reader->seg.ws_segno == 0)
        end_incarnation("the log that it was sent is not valid");
    channel->consumed = page;
    if (channel->written < page + needed && reader->nonblocking)
        return XLREAD_WOULDBLOCK;
    if (channel->written < page + needed)
        await_log(page + needed);
    length = Min(channel->written - page, XLOG_BLCKSZ);
    return stock_read(reader, page, needed, record, bytes) < 0 ? XLREAD_FAIL : length;
}

/*
 * A standby notes in its control file how far a restart would have to replay: at each written page, and at each of our
 * commits. Until then it sets no hints either. This one never restarts.
 */
static void forget_restarts(void)
{
    bool is_found;
    ControlFileData *control = ShmemInitStruct("Control File", sizeof(ControlFileData), &is_found);

    LWLockAcquire(ControlFileLock, LW_EXCLUSIVE);
    control->minRecoveryPoint = PG_UINT64_MAX;
    LWLockRelease(ControlFileLock);
}

/* The boot's made-up record of the running transactions has been replayed. The real log goes on from the boot's position. */
static void turn_to_ring(XLogReaderState *reader)
{
    const XLogRecPtr end = channel->replayed;

    forget_restarts();
    reader->EndRecPtr = reader->NextRecPtr = shared->under_way = end;
    reader->DecodeRecPtr = InvalidXLogRecPtr;
    reader->readLen = 0;
    XLByteToSeg(end, reader->seg.ws_segno, DEFAULT_XLOG_SEG_SIZE);
    stock_read = reader->routine.page_read;
    reader->routine.page_read = read_page;
}

static void redo(XLogReaderState *reader)
{
    const RmgrId manager = XLogRecGetRmid(reader);

    if (!replay_has_begun()) {
        stock_redo[manager](reader);
        turn_to_ring(reader);
        return;
    }
    /* The primary asks for that check to have images logged for the pageservers. It would read the skipped pages. */
    reader->record->header.xl_info &= ~XLR_CHECK_CONSISTENCY;
    atomic_store_explicit(&shared->under_way, reader->EndRecPtr, memory_order_release);
    conflicts_prepare(reader);
    indexonly_note_record(reader);
    skips_choose(reader);
    is_copying = manager == RM_DBASE_ID;
    records_redo(reader, stock_redo[manager]);
    is_copying = false;
    conflicts_finish(reader);
    skips_note_changes(reader);
    publish(reader->EndRecPtr);
}

void replay_init(void)
{
    conflicts_init();
    feedback_init();
    indexonly_init();
    if (!channel->replica)
        return;
    shared = map_zeros(sizeof(*shared));
    shared->awaited = PG_UINT64_MAX;
    skips_init();
    freshness_init();
    for (int manager = 0; manager <= RM_MAX_BUILTIN_ID; manager++) {
        stock_redo[manager] = RmgrTable[manager].rm_redo;
        RmgrTable[manager].rm_redo = redo;
    }
}
