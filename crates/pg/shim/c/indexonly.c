/*
 * Keeps an index-only scan from believing an entry whose row a vacuum has removed since the scan copied it.
 *
 * The scan asks only the visibility map, and the vacuum calls that row's page all-visible. PostgreSQL guards against this
 * with a pin, and only in a B-tree. So here an entry is looked up in the table, unless no vacuum can have come between.
 * A B-tree needs that only on a replica, whose scan may outlast the primary's care for its index. conflicts.c waits for its pins.
 */
#include "replica.h"

#include "access/gist_private.h"
#include "access/heapam_xlog.h"
#include "access/nbtree.h"
#include "access/relscan.h"
#include "access/spgist.h"
#include "access/tableam.h"
#include "access/visibilitymap.h"
#include "access/xact.h"
#include "common/hashfn.h"
#include "storage/proc.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/snapmgr.h"

#define FILE_SLOTS 4096

/* Vacuums are numbered, and a file's slot has the last that may have removed its entries. On a replica that file is the table's. */
static struct {
    _Atomic uint64 count;
    _Atomic uint64 last_of[FILE_SLOTS];
    /* On a replica, the count before each backend's transaction began. Its parallel workers go by it too. */
    _Atomic uint64 count_before[PROCESSES_MAX];
} *vacuums;

static _Atomic uint64 *last_vacuum_of(Oid file)
{
    return &vacuums->last_of[murmurhash32(file) % FILE_SLOTS];
}

/* After it has removed its entries, and before it calls a page all-visible. */
static void note_vacuum(Oid file)
{
    raise_to(last_vacuum_of(file), ++vacuums->count);
}

/* Before its redo. */
void indexonly_note_record(XLogReaderState *reader)
{
    if (XLogRecGetRmid(reader) == RM_HEAP2_ID && (XLogRecGetInfo(reader) & XLOG_HEAP_OPMASK) == XLOG_HEAP2_VISIBLE)
        note_vacuum(file_of_block(XLogRecGetBlock(reader, 0)).relNode);
}

/* Before it looks at the catalogs. An index that they then list has been through every vacuum so far. */
void indexonly_note_request(void)
{
    if (!IsTransactionOrTransactionBlock())
        vacuums->count_before[number_of_process(MyProc)] = vacuums->count;
}

/* No scan outlasts its transaction. On the primary no index is given up while a transaction uses it, so its first scan is early enough. */
static uint64 harmless_vacuums(void)
{
    static LocalTransactionId transaction;
    static uint64 count;

    if (channel->replica)
        return vacuums->count_before[number_of_process(MyProc->lockGroupLeader ?: MyProc)];
    if (transaction != local_transaction_of(MyProc)) {
        transaction = local_transaction_of(MyProc);
        count = vacuums->count;
    }
    return count;
}

static bool is_all_visible(IndexScanDesc scan)
{
    Buffer map = InvalidBuffer;
    const bool is_set = VM_ALL_VISIBLE(scan->heapRelation, ItemPointerGetBlockNumber(&scan->xs_heaptid), &map);

    if (BufferIsValid(map))
        ReleaseBuffer(map);
    return is_set;
}

/* Without a pin, a vacuum may yet come before the executor asks the map. So only an entry that is known to be visible is passed on. */
static bool next_believable(IndexScanDesc scan, ScanDirection direction, amgettuple_function next, bool keeps_pin)
{
    const _Atomic uint64 *last_vacuum;
    uint64 harmless;

    if (!scan->xs_want_itup || !IsMVCCSnapshot(scan->xs_snapshot))
        return next(scan, direction);
    last_vacuum = last_vacuum_of((channel->replica ? scan->heapRelation : scan->indexRelation)->rd_node.relNode);
    harmless = harmless_vacuums();
    while (next(scan, direction)) {
        ItemPointerData row = scan->xs_heaptid;
        bool is_dead = false;

        if (((keeps_pin || is_all_visible(scan)) && *last_vacuum <= harmless) ||
            table_index_fetch_tuple_check(scan->heapRelation, &row, scan->xs_snapshot, &is_dead))
            return true;
        scan->kill_prior_tuple = is_dead && !scan->xactStartedInRecovery;
        CHECK_FOR_INTERRUPTS();
    }
    return false;
}

static bool next_of_btree(IndexScanDesc scan, ScanDirection direction)
{
    return next_believable(scan, direction, btgettuple, true);
}

static Datum btree_methods(PG_FUNCTION_ARGS)
{
    IndexAmRoutine *methods = (IndexAmRoutine *) DatumGetPointer(bthandler(fcinfo));

    methods->amgettuple = next_of_btree;
    return PointerGetDatum(methods);
}

#define METHODS_WITHOUT_PINS(kind) \
    static bool next_of_##kind(IndexScanDesc scan, ScanDirection direction) \
    { \
        return next_believable(scan, direction, kind##gettuple, false); \
    } \
    static IndexBulkDeleteResult *vacuum_##kind(IndexVacuumInfo *info, IndexBulkDeleteResult *counts, IndexBulkDeleteCallback is_dead, void *state) \
    { \
        counts = kind##bulkdelete(info, counts, is_dead, state); \
        note_vacuum(info->index->rd_node.relNode); \
        return counts; \
    } \
    static Datum kind##_methods(PG_FUNCTION_ARGS) \
    { \
        IndexAmRoutine *methods = (IndexAmRoutine *) DatumGetPointer(kind##handler(fcinfo)); \
        methods->amgettuple = next_of_##kind; \
        methods->ambulkdelete = vacuum_##kind; \
        return PointerGetDatum(methods); \
    }

METHODS_WITHOUT_PINS(gist)
METHODS_WITHOUT_PINS(spg)

void indexonly_init(void)
{
    /* At a fixed position nothing is vacuumed. */
    if (channel->read_only && !channel->replica)
        return;
    vacuums = map_zeros(sizeof(*vacuums));
    replace_builtin(F_GISTHANDLER, gist_methods);
    replace_builtin(F_SPGHANDLER, spg_methods);
    if (channel->replica)
        replace_builtin(F_BTHANDLER, btree_methods);
}
