/*
 * What a primary does for its read replicas: it keeps the rows that their snapshots need, logs its locks for one that starts,
 * and logs a conflict where it leaves rows out that rebuilds.c cannot know of.
 */
#include "replica.h"

#include "access/hash.h"
#include "access/nbtxlog.h"
#include "access/relscan.h"
#include "access/tableam.h"
#include "access/xlog.h"
#include "access/xloginsert.h"
#include "catalog/catalog.h"
#include "nodes/execnodes.h"
#include "storage/bufmgr.h"
#include "storage/procarray.h"
#include "storage/standby.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"

static TableAmRoutine plain;

/* For the unpinner. */
void feedback_watch(void)
{
    const uint64 wanted = channel->lock_lists_wanted;

    horizon_hold_for_replicas(channel->replicas_xmin);
    if (wanted == channel->lock_lists_logged || RecoveryInProgress())
        return;
    LogStandbySnapshot();
    ring_flush();
    channel->lock_lists_logged = wanted;
}

/* Has replicas cancel the snapshots that are older than `oldest`. PostgreSQL's record of a B-tree's reused page does only that. */
static void log_conflict(Relation table, TransactionId oldest)
{
    const FullTransactionId next = ReadNextFullTransactionId();
    FullTransactionId horizon = FullTransactionIdFromU64(U64FromFullTransactionId(next) - (uint32) (XidFromFullTransactionId(next) - oldest));
    xl_btree_reuse_page record = {0};

    if (!RelationNeedsWAL(table) || RecoveryInProgress() || RelationGetNumberOfBlocks(table) == 0)
        return;
    FullTransactionIdRetreat(&horizon);
    record.reused_file = table->rd_node;
    record.reused_horizon = horizon;
    XLogBeginInsert();
    XLogRegisterData((char *) &record, SizeOfBtreeReusePage);
    XLogInsert(RM_BTREE_ID, XLOG_BTREE_REUSE_PAGE);
}

/* A BRIN summary changes no catalog. And large objects, TOAST and catalogs are read with no executor. */
static double scan_for_index(Relation table, Relation index, IndexInfo *info, bool allows_sync, bool is_summary, bool reports,
                             BlockNumber first, BlockNumber count, IndexBuildCallback callback, void *state, TableScanDesc scan)
{
    const bool is_unchecked = is_summary || (IsSystemRelation(table) && !info->ii_Concurrent);
    const TransactionId before = is_unchecked ? GetOldestNonRemovableTransactionId(table) : InvalidTransactionId;
    const double rows = plain.index_build_range_scan(table, index, info, allows_sync, is_summary, reports, first, count, callback, state, scan);

    if (is_unchecked) {
        /* The scan has asked in between, and a replica's word can move that horizon back. */
        const TransactionId after = GetOldestNonRemovableTransactionId(table);

        log_conflict(table, TransactionIdFollows(before, after) ? before : after);
    }
    return rows;
}

static void rewrite(Relation table, Relation copy, Relation index, bool sorts, TransactionId oldest, TransactionId *xid_cutoff,
                    MultiXactId *multi_cutoff, double *rows, double *removed, double *recently_dead)
{
    if (IsSystemRelation(table))
        log_conflict(table, oldest);
    plain.relation_copy_for_cluster(table, copy, index, sorts, oldest, xid_cutoff, multi_cutoff, rows, removed, recently_dead);
}

/* A hash index's split or squeeze drops the entries that scans have marked dead, with no conflict. So scans mark none. */
static bool next_of_hash(IndexScanDesc scan, ScanDirection direction)
{
    scan->kill_prior_tuple &= !RelationNeedsWAL(scan->indexRelation);
    return hashgettuple(scan, direction);
}

static Datum hash_methods(PG_FUNCTION_ARGS)
{
    IndexAmRoutine *methods = (IndexAmRoutine *) DatumGetPointer(hashhandler(fcinfo));

    methods->amgettuple = next_of_hash;
    return PointerGetDatum(methods);
}

void feedback_init(void)
{
    TableAmRoutine *heap = (TableAmRoutine *) GetHeapamTableAmRoutine();

    plain = *heap;
    make_writable(&heap->index_build_range_scan);
    heap->index_build_range_scan = scan_for_index;
    make_writable(&heap->relation_copy_for_cluster);
    heap->relation_copy_for_cluster = rewrite;
    replace_builtin(F_HASHHANDLER, hash_methods);
}
