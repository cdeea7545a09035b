/*
 * Speed alone: spares an index scan its lookups in pg_subtrans while an old transaction has over 64 subtransactions.
 *
 * A snapshot then lists no subtransactions. So for each id since that transaction, PostgreSQL looks up whether it belongs to one
 * that was running, under a lock that all share. But take the oldest transaction of the snapshot that is not an *elder*, one
 * that is old and still runs. An earlier id either belongs to an elder, and so has not committed, or had ended before the
 * snapshot. So if it has committed, the snapshot sees it. A version that needs more than this rule is left to PostgreSQL.
 * See journal 346.
 */
#include "shim.h"

#include "access/heapam.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "storage/bufmgr.h"
#include "storage/proc.h"

#define ELDERS_MAX 8

/* The backends that lately had an old transaction. A wrong entry costs only time. */
static PGPROC *_Atomic *candidates;

static bool (*plain_fetch)(IndexFetchTableData *, ItemPointer, Snapshot, TupleTableSlot *, bool *, bool *);

typedef struct {
    int count;
    const volatile PGPROC *processes[ELDERS_MAX];
    TransactionId ids[ELDERS_MAX];
    /* An id before this that has committed did so before the snapshot, provided that the elders still run. */
    TransactionId settled_before;
} Elders;

typedef enum { VISIBLE, DELETED, UNSETTLED } Verdict;

/*
 * Takes the oldest, since nothing is spared without the very oldest, and one stall makes dozens old.
 * Prepared transactions are left out, since their entries keep the id after they have ended.
 */
void elders_watch(TransactionId old_before)
{
    struct {
        TransactionId id;
        PGPROC *process;
    } oldest[ELDERS_MAX + 1];
    int count = 0;

    for (int number = 0; TransactionIdIsValid(old_before) && number < MaxBackends; number++) {
        TransactionId id = ((volatile PGPROC *) GetPGProcByNumber(number))->xid;
        int place = count;

        if (!TransactionIdIsValid(id) || !TransactionIdPrecedes(id, old_before))
            continue;
        for (; place > 0 && TransactionIdPrecedes(id, oldest[place - 1].id); place--)
            oldest[place] = oldest[place - 1];
        oldest[place].id = id;
        oldest[place].process = GetPGProcByNumber(number);
        count = Min(count + 1, ELDERS_MAX);
    }
    for (int i = 0; i < count; i++)
        candidates[i] = oldest[i].process;
    if (count < ELDERS_MAX && candidates[count] != NULL)
        candidates[count] = NULL;
}

static bool is_elder(const Elders *elders, TransactionId id)
{
    for (int i = 0; i < elders->count; i++) {
        if (elders->ids[i] == id)
            return true;
    }
    return false;
}

static bool find_elders(Elders *elders, Snapshot snapshot)
{
    elders->count = 0;
    for (PGPROC *process; elders->count < ELDERS_MAX && (process = candidates[elders->count]) != NULL; elders->count++) {
        elders->processes[elders->count] = process;
        elders->ids[elders->count] = elders->processes[elders->count]->xid;
    }
    if (!is_elder(elders, snapshot->xmin))
        return false;
    elders->settled_before = snapshot->xmax;
    for (uint32 i = 0; i < snapshot->xcnt; i++) {
        if (NormalTransactionIdPrecedes(snapshot->xip[i], elders->settled_before) && !is_elder(elders, snapshot->xip[i]))
            elders->settled_before = snapshot->xip[i];
    }
    return true;
}

/* A hint of a commit is set only after the transaction has left its process. So none that has been read is of an elder. */
static bool do_all_still_run(const Elders *elders)
{
    pg_read_barrier();
    for (int i = 0; i < elders->count; i++) {
        if (elders->processes[i]->xid != elders->ids[i])
            return false;
    }
    return true;
}

/* The commit log is ahead of the processes. It never shows a subtransaction as committed before its top one. */
static bool is_settled(const Elders *elders, TransactionId id, bool is_hinted)
{
    if (!TransactionIdIsValid(id) || !TransactionIdPrecedes(id, elders->settled_before))
        return false;
    if (is_hinted)
        return true;
    if (!TransactionIdDidCommit(id))
        return false;
    for (int i = 0; i < elders->count; i++) {
        if (TransactionIdIsValid(elders->ids[i]) && TransactionIdDidCommit(elders->ids[i]))
            return false;
    }
    return true;
}

/* Sets the hints that PostgreSQL would. `deleter` is set for a version that is DELETED. */
static Verdict judge(const Elders *elders, HeapTupleHeader version, Buffer buffer, TransactionId *deleter)
{
    const uint16 flags = version->t_infomask;
    const TransactionId maker = HeapTupleHeaderGetXmin(version);

    if (HeapTupleHeaderXminInvalid(version) || !is_settled(elders, maker, flags & HEAP_XMIN_COMMITTED))
        return UNSETTLED;
    if (!(flags & HEAP_XMIN_COMMITTED))
        HeapTupleSetHintBits(version, buffer, HEAP_XMIN_COMMITTED, maker);
    if ((flags & HEAP_XMAX_INVALID) || HEAP_XMAX_IS_LOCKED_ONLY(flags))
        return VISIBLE;

    *deleter = flags & HEAP_XMAX_IS_MULTI ? HeapTupleGetUpdateXid(version) : HeapTupleHeaderGetRawXmax(version);
    if (!is_settled(elders, *deleter, flags & HEAP_XMAX_COMMITTED))
        return UNSETTLED;
    if (!(flags & (HEAP_XMAX_COMMITTED | HEAP_XMAX_IS_MULTI)))
        HeapTupleSetHintBits(version, buffer, HEAP_XMAX_COMMITTED, *deleter);
    return DELETED;
}

static ItemId item_at(Page page, OffsetNumber offset)
{
    return offset >= FirstOffsetNumber && offset <= PageGetMaxOffsetNumber(page) ? PageGetItemId(page, offset) : NULL;
}

/*
 * Follows the versions on the page from an index's TID, which `last` has at first. It is left at the last that was settled.
 * DELETED means that all are, and so lately that the index must keep its entry.
 */
static Verdict walk(const Elders *elders, Snapshot snapshot, Buffer buffer, HeapTuple last)
{
    Page page = BufferGetPage(buffer);
    OffsetNumber offset = ItemPointerGetOffsetNumber(&last->t_self);
    ItemId item = item_at(page, offset);
    TransactionId deleter = InvalidTransactionId;

    if (item != NULL && ItemIdIsRedirected(item))
        item = item_at(page, offset = ItemIdGetRedirect(item));
    else if (item != NULL && ItemIdIsNormal(item) && HeapTupleHeaderIsHeapOnly((HeapTupleHeader) PageGetItem(page, item)))
        return UNSETTLED;

    while (item != NULL && ItemIdIsNormal(item)) {
        HeapTupleHeader version = (HeapTupleHeader) PageGetItem(page, item);
        Verdict verdict;

        if (TransactionIdIsValid(deleter) && deleter != HeapTupleHeaderGetXmin(version))
            break;
        if ((verdict = judge(elders, version, buffer, &deleter)) == UNSETTLED)
            break;
        last->t_data = version;
        last->t_len = ItemIdGetLength(item);
        ItemPointerSetOffsetNumber(&last->t_self, offset);
        if (verdict == VISIBLE)
            return VISIBLE;
        if (!HeapTupleHeaderIsHotUpdated(version)) {
            if (!TransactionIdPrecedes(deleter, snapshot->xmin))
                return DELETED;
            last->t_data = NULL;
            break;
        }
        item = item_at(page, offset = ItemPointerGetOffsetNumber(&version->t_ctid));
    }
    return UNSETTLED;
}

static bool fetch(IndexFetchTableData *scan, ItemPointer tid, Snapshot snapshot, TupleTableSlot *slot, bool *goes_on, bool *all_dead)
{
    Buffer *buffer = &((IndexFetchHeapData *) scan)->xs_cbuf, previous = *buffer;
    HeapTupleData last = {.t_self = *tid, .t_tableOid = RelationGetRelid(scan->rel)};
    Elders elders;
    Verdict verdict;

    if (snapshot->snapshot_type != SNAPSHOT_MVCC || !snapshot->suboverflowed || snapshot->takenDuringRecovery || *goes_on ||
        IsolationIsSerializable() || !find_elders(&elders, snapshot))
        return plain_fetch(scan, tid, snapshot, slot, goes_on, all_dead);

    *buffer = ReleaseAndReadBuffer(previous, scan->rel, ItemPointerGetBlockNumber(tid));
    if (*buffer != previous)
        heap_page_prune_opt(scan->rel, *buffer);
    LockBuffer(*buffer, BUFFER_LOCK_SHARE);
    verdict = walk(&elders, snapshot, *buffer, &last);
    LockBuffer(*buffer, BUFFER_LOCK_UNLOCK);
    if (last.t_data == NULL || !do_all_still_run(&elders))
        return plain_fetch(scan, tid, snapshot, slot, goes_on, all_dead);

    if (all_dead != NULL)
        *all_dead = false;
    if (verdict == VISIBLE) {
        HeapTuple held = &((BufferHeapTupleTableSlot *) slot)->base.tupdata;

        *held = last;
        ExecStoreBufferHeapTuple(held, slot, *buffer);
    } else if (verdict == UNSETTLED) {
        /* PostgreSQL goes on after that version. The pin has kept the page from being pruned. */
        *goes_on = true;
        verdict = plain_fetch(scan, &last.t_self, snapshot, slot, goes_on, all_dead) ? VISIBLE : DELETED;
    }
    if (verdict == VISIBLE)
        *tid = last.t_self;
    return verdict == VISIBLE;
}

void elders_init(void)
{
    TableAmRoutine *heap = (TableAmRoutine *) GetHeapamTableAmRoutine();

    candidates = map_zeros(ELDERS_MAX * sizeof(*candidates));
    make_writable(&heap->index_fetch_tuple);
    plain_fetch = heap->index_fetch_tuple;
    heap->index_fetch_tuple = fetch;
}
