/*
 * Tells early.c of the commits that made or deleted the row versions which a request meets.
 *
 * The plans that it lists get every row from an index's TID, by the first of these methods of the heap. The others can go on
 * to a version that the snapshot does not see. No statement runs differently.
 */
#include "shim.h"

#include "access/heapam.h"
#include "access/tableam.h"
#include "storage/bufmgr.h"

#if IS_18
typedef TU_UpdateIndexes IndexesToUpdate;
#else
typedef bool IndexesToUpdate;
#endif

static TableAmRoutine plain;

static void note_work_of(TransactionId id)
{
    if (TransactionIdIsNormal(id) && !TransactionIdPrecedes(id, horizon_now()))
        early_note_end(endings_of(id));
}

/* The scan's pin has kept the page from being pruned. What was pruned before lies behind the horizon. */
static void note_deleters(Buffer buffer, OffsetNumber offset)
{
    Page page = BufferGetPage(buffer);

    LockBuffer(buffer, BUFFER_LOCK_SHARE);
    for (int steps = 0; steps <= MaxHeapTuplesPerPage && offset >= FirstOffsetNumber && offset <= PageGetMaxOffsetNumber(page); steps++) {
        ItemId item = PageGetItemId(page, offset);
        HeapTupleHeader version;

        if (ItemIdIsRedirected(item)) {
            offset = ItemIdGetRedirect(item);
            continue;
        }
        if (!ItemIdIsNormal(item))
            break;
        version = (HeapTupleHeader) PageGetItem(page, item);
        if ((version->t_infomask & HEAP_XMAX_INVALID) || HEAP_XMAX_IS_LOCKED_ONLY(version->t_infomask))
            break;
        note_work_of(HeapTupleHeaderGetUpdateXid(version));
        if (!HeapTupleHeaderIsHotUpdated(version))
            break;
        offset = ItemPointerGetOffsetNumber(&version->t_ctid);
    }
    LockBuffer(buffer, BUFFER_LOCK_UNLOCK);
}

/* The maker of the version that is found committed after those of all before it. */
static bool fetch(IndexFetchTableData *scan, ItemPointer tid, Snapshot snapshot, TupleTableSlot *slot, bool *goes_on, bool *all_dead)
{
    const OffsetNumber first = ItemPointerGetOffsetNumber(tid);
    const bool is_found = plain.index_fetch_tuple(scan, tid, snapshot, slot, goes_on, all_dead);

    if (!early_is_possible())
        return is_found;
    if (is_found)
        note_work_of(HeapTupleHeaderGetXmin(((BufferHeapTupleTableSlot *) slot)->base.tuple->t_data));
    else if (early_affords_miss())
        note_deleters(((IndexFetchHeapData *) scan)->xs_cbuf, first);
    return is_found;
}

static TM_Result judge(TM_Result outcome)
{
    if (outcome != TM_Ok)
        early_doubt();
    return outcome;
}

static TM_Result update(Relation table, ItemPointer tid, TupleTableSlot *slot, CommandId command, Snapshot snapshot, Snapshot crosscheck,
                        bool waits, TM_FailureData *failure, LockTupleMode *mode, IndexesToUpdate *indexes)
{
    return judge(plain.tuple_update(table, tid, slot, command, snapshot, crosscheck, waits, failure, mode, indexes));
}

static TM_Result delete(Relation table, ItemPointer tid, CommandId command, Snapshot snapshot, Snapshot crosscheck, bool waits,
                        TM_FailureData *failure, bool changes_partition)
{
    return judge(plain.tuple_delete(table, tid, command, snapshot, crosscheck, waits, failure, changes_partition));
}

static TM_Result lock(Relation table, ItemPointer tid, Snapshot snapshot, TupleTableSlot *slot, CommandId command, LockTupleMode mode,
                      LockWaitPolicy policy, uint8 flags, TM_FailureData *failure)
{
    const TM_Result outcome = plain.tuple_lock(table, tid, snapshot, slot, command, mode, policy, flags, failure);

    if (failure->traversed)
        early_doubt();
    return judge(outcome);
}

/* It must come after elders.c, so that it sees what that finds. */
void sightings_init(void)
{
    TableAmRoutine *heap = (TableAmRoutine *) GetHeapamTableAmRoutine();

    plain = *heap;
    make_writable(&heap->index_fetch_tuple);
    make_writable(&heap->tuple_lock);
    heap->index_fetch_tuple = fetch;
    heap->tuple_update = update;
    heap->tuple_delete = delete;
    heap->tuple_lock = lock;
}
