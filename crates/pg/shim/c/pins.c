/*
 * Tells from a written page what it holds that the log lacks, and who still needs that.
 *
 * README.md has the argument. Whoever writes a page works out its pin, and the unpinner loosens it.
 */
#include "shim.h"

#include "access/clog.h"
#include "access/gist.h"
#include "access/nbtree.h"
#include "access/transam.h"
#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "storage/procarray.h"
#include "storage/shmem.h"
#include "utils/builtins.h"

#define SEQUENCE_MAGIC 0x1717

/* PostgreSQL's list of the B-trees that are being vacuumed, which no header declares. */
typedef struct {
    BTCycleId last_cycle;
    int count, count_max;
    struct {
        LockRelId index;
        BTCycleId cycle;
    } vacuums[FLEXIBLE_ARRAY_MEMBER];
} BtreeVacuums;

/* As of the unpinner's last look. */
static _Atomic TransactionId *oldest_running;
static RunningTransactions running;
static BTCycleId *cycles;
static int cycle_count;

void pins_init(void)
{
    oldest_running = map_zeros(sizeof(*oldest_running));
}

static uint16 special_bytes(const char *page)
{
    return BLCKSZ - ((const PageHeaderData *) page)->pd_special;
}

/* The log runs 32 values ahead of a sequence's page, so evicting it would make the sequence skip. */
static bool is_sequence(const char *page)
{
    const uint32 magic = SEQUENCE_MAGIC;

    return special_bytes(page) == MAXALIGN(sizeof(magic)) &&
           memcmp(page + BLCKSZ - MAXALIGN(sizeof(magic)), &magic, sizeof(magic)) == 0;
}

/* Another index type may end its pages in the same way, and is then only pinned for longer. */
static BTCycleId vacuum_cycle(const char *page)
{
    BTCycleId cycle;

    memcpy(&cycle, page + BLCKSZ - sizeof(cycle), sizeof(cycle));
    return special_bytes(page) == MAXALIGN(sizeof(BTPageOpaqueData)) && cycle <= MAX_BT_CYCLE_ID ? cycle : 0;
}

/* Such a page serves as well as the zeros that a pageserver gives for one that was never logged. */
static bool is_blank(const char *page)
{
    const char *body = page + SizeOfPageHeaderData;

    return body[0] == 0 && memcmp(body, body + 1, BLCKSZ - SizeOfPageHeaderData - 1) == 0;
}

/* The log begins in its second segment. initdb's first pages are in the genesis, and have that one LSN. */
bool was_never_logged(const char *page)
{
    return PageGetLSN(page) < DEFAULT_XLOG_SEG_SIZE && PageGetLSN(page) != SizeOfXLogLongPHD;
}

/* Its build logs it before the commit. 15's sorted build does not write it again with that LSN. */
static bool is_of_gist_build(const char *page)
{
    uint16 id;

    memcpy(&id, page + BLCKSZ - sizeof(id), sizeof(id));
    return PageGetLSN(page) == GistBuildLSN && special_bytes(page) == MAXALIGN(sizeof(GISTPageOpaqueData)) && id == GIST_PAGE_ID;
}

/* Core logs a heap page with each change. A bulk build logs each page from its own memory, and writes it at once. */
static bool is_known_to_be_logged(PageKey key, const char *page)
{
    bool is_buffer = page >= BufferBlocks && page < BufferBlocks + (size_t) NBuffers * BLCKSZ;

    return !was_never_logged(page) && (is_heap_page(key, page) || (!is_buffer && PageGetLSN(page) == XactLastRecEnd));
}

Pin pin_of(PageKey key, const char *page, bool is_copy)
{
    Pin pin = {0};
    bool has_unnamed_writer = key.fork == VISIBILITYMAP_FORKNUM;

    /* Without a log, the only changes to pages are hints. */
    if (channel->read_only)
        return pin;
    if (is_sequence(page) || (was_never_logged(page) && !is_blank(page) && !is_of_gist_build(page)))
        return (Pin){.is_only_copy = true};
    pin.is_in_new_file = is_new_file(key) && (is_copy || !is_known_to_be_logged(key, page));
    pin.vacuum_cycle = vacuum_cycle(page);
    if (is_heap_page(key, page))
        pin.has_commands = commands_may_matter(page, *oldest_running, &has_unnamed_writer);
    if (has_unnamed_writer)
        pin.writers_before = XidFromFullTransactionId(ShmemVariableCache->nextXid);
    return pin;
}

bool pin_is_empty(const Pin *pin)
{
    return !pin->is_only_copy && !pin->is_in_new_file && !pin->has_commands && pin->vacuum_cycle == 0 &&
           !TransactionIdIsValid(pin->writers_before);
}

static void look_at_vacuums(void)
{
    static BtreeVacuums *list;
    bool found;

    if (list == NULL) {
        /* This fails if the list has another size than we think. */
        list = ShmemInitStruct("BTree Vacuum State",
                               offsetof(BtreeVacuums, vacuums) + MaxBackends * sizeof(list->vacuums[0]), &found);
        if (!found || list->count_max != MaxBackends)
            end_incarnation("this PostgreSQL keeps its B-tree vacuums in an unknown way");
        cycles = palloc(MaxBackends * sizeof(*cycles));
    }
    LWLockAcquire(BtreeVacuumLock, LW_SHARED);
    for (cycle_count = 0; cycle_count < list->count; cycle_count++)
        cycles[cycle_count] = list->vacuums[cycle_count].cycle;
    LWLockRelease(BtreeVacuumLock);
}

/* What is not running at this moment has ended, for every page that was written before it. */
void pins_look_at_running(void)
{
    running = GetRunningTransactionData();
    LWLockRelease(XidGenLock);
    LWLockRelease(ProcArrayLock);
    qsort(running->xids, running->xcnt + running->subxcnt, sizeof(TransactionId), xidComparator);
    *oldest_running = running->oldestRunningXid;
    look_at_vacuums();
}

TransactionId oldest_running_xid(void)
{
    return *oldest_running;
}

bool was_running(TransactionId xid)
{
    XLogRecPtr unused;
    XidStatus status;

    if (xid - running->oldestRunningXid >= running->nextXid - running->oldestRunningXid || !TransactionIdIsNormal(xid))
        return false;
    if (bsearch(&xid, running->xids, running->xcnt + running->subxcnt, sizeof(xid), xidComparator))
        return true;
    if (running->subxid_status == SUBXIDS_IN_ARRAY)
        return false;
    status = TransactionIdGetStatus(xid, &unused);
    return status != TRANSACTION_STATUS_COMMITTED && status != TRANSACTION_STATUS_ABORTED;
}

static bool was_vacuuming(BTCycleId cycle)
{
    for (int i = 0; i < cycle_count; i++)
        if (cycles[i] == cycle)
            return true;
    return false;
}

/* Drops the reasons that have passed. Returns whether the page must be read to judge its command ids. */
bool pin_loosen(Pin *pin, PageKey key)
{
    if (pin->is_in_new_file && !is_new_file(key))
        pin->is_in_new_file = false;
    if (pin->vacuum_cycle != 0 && !was_vacuuming(pin->vacuum_cycle))
        pin->vacuum_cycle = 0;
    if (!TransactionIdPrecedes(running->oldestRunningXid, pin->writers_before))
        pin->writers_before = InvalidTransactionId;
    return pin->has_commands && !was_running(pin->commander);
}
