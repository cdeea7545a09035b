/*
 * Speed alone: while an old transaction keeps dead rows from being pruned, a lookup by a unique key begins at the newest.
 *
 * PostgreSQL tries every version of that row, oldest first, and goes on after it has found the one. So each update of a busy
 * row costs more than the last. But versions that cannot be pruned make the table grow, and a B-tree sorts equal keys by TID,
 * so the live one is among the last. Only the order changes, and where the scan ends: PostgreSQL still judges each version.
 * See journal 346.
 */
#include "shim.h"

#include "access/nbtree.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/pg_opfamily.h"
#include "executor/executor.h"
#include "nodes/nodeFuncs.h"
#include "storage/proc.h"
#include "storage/procarray.h"
#include "utils/snapmgr.h"

/* In transactions. Until then, a scan of all versions is short, and marks the dead ones for the next. */
#define OLD_AGE 4096

static _Atomic bool *is_pruning_held_up;
static ExecutorStart_hook_type next_start_hook;
static LocalTransactionId last_with_a_rule;
static ExecProcNodeMtd plain_scan, plain_index_only_scan;

void newest_watch(void)
{
    TransactionId old_before;
    bool is_held_up;

    if (RecoveryInProgress())
        return;
    old_before = ReadNextTransactionId() - OLD_AGE;
    is_held_up = (int32) (old_before - GetOldestNonRemovableTransactionId(NULL)) > 0;
    elders_watch(is_held_up ? old_before : InvalidTransactionId);
    if (*is_pruning_held_up != is_held_up)
        *is_pruning_held_up = is_held_up;
}

/* It has a position from when it returns a row until it is begun again. */
static bool has_found(IndexScanDesc scan)
{
    return scan != NULL && BTScanPosIsValid(((BTScanOpaque) scan->opaque)->currPos);
}

/* As a scan ends by itself. WHERE CURRENT OF takes any scan that still has a row for the cursor's current one. */
static TupleTableSlot *end_scan(PlanState *state)
{
    ExecClearTuple(((ScanState *) state)->ss_ScanTupleSlot);
    return state->ps_ProjInfo != NULL ? ExecClearTuple(state->ps_ResultTupleSlot) : ((ScanState *) state)->ss_ScanTupleSlot;
}

static TupleTableSlot *scan_once(PlanState *state)
{
    return has_found(((IndexScanState *) state)->iss_ScanDesc) ? end_scan(state) : plain_scan(state);
}

static TupleTableSlot *index_only_scan_once(PlanState *state)
{
    return has_found(((IndexOnlyScanState *) state)->ioss_ScanDesc) ? end_scan(state) : plain_index_only_scan(state);
}

/* Of other types than integers, two values may equal the same one of another type, as local times do. */
static bool names_one_value(Relation index, ScanKey key, int column)
{
    return key->sk_attno == column + 1 && key->sk_strategy == BTEqualStrategyNumber && key->sk_flags == 0 &&
           (key->sk_subtype == index->rd_opcintype[column] || index->rd_opfamily[column] == INTEGER_BTREE_FAM_OID);
}

/* A snapshot from before the index was made may see duplicates that were deleted to make it. */
static bool finds_one_row(Relation index, ScanKey keys, int key_count, Snapshot snapshot)
{
    TransactionId maker;

    if (index == NULL || index->rd_rel->relam != BTREE_AM_OID || !index->rd_index->indisunique ||
        !index->rd_index->indimmediate || !index->rd_index->indisvalid || key_count != index->rd_index->indnkeyatts)
        return false;
    for (int column = 0; column < key_count; column++) {
        if (!names_one_value(index, &keys[column], column))
            return false;
    }
    maker = HeapTupleHeaderGetXmin(index->rd_indextuple->t_data);
    return !TransactionIdIsCurrentTransactionId(maker) && !XidInMVCCSnapshot(maker, snapshot);
}

/* The plan may be a saved one, so the scan gets a copy of its node. */
static void *own_plan(PlanState *state, size_t bytes)
{
    return state->plan = memcpy(MemoryContextAlloc(state->state->es_query_cxt, bytes), state->plan, bytes);
}

/* A merge join goes back to rows that it has had, and so may an extension's node. Parallel workers share a scan. */
static bool turn_scans(PlanState *state, void *snapshot)
{
    if (IsA(state, MergeJoinState) || IsA(state, CustomScanState) || state->plan->parallel_aware)
        return false;
    if (IsA(state, IndexScanState) && state->ExecProcNodeReal != scan_once) {
        IndexScanState *scan = (IndexScanState *) state;

        if (finds_one_row(scan->iss_RelationDesc, scan->iss_ScanKeys, scan->iss_NumScanKeys, snapshot)) {
            ((IndexScan *) own_plan(state, sizeof(IndexScan)))->indexorderdir = BackwardScanDirection;
            plain_scan = state->ExecProcNodeReal;
            ExecSetExecProcNode(state, scan_once);
        }
    } else if (IsA(state, IndexOnlyScanState) && state->ExecProcNodeReal != index_only_scan_once) {
        IndexOnlyScanState *scan = (IndexOnlyScanState *) state;

        if (finds_one_row(scan->ioss_RelationDesc, scan->ioss_ScanKeys, scan->ioss_NumScanKeys, snapshot)) {
            ((IndexOnlyScan *) own_plan(state, sizeof(IndexOnlyScan)))->indexorderdir = BackwardScanDirection;
            plain_index_only_scan = state->ExecProcNodeReal;
            ExecSetExecProcNode(state, index_only_scan_once);
        }
    }
    return planstate_tree_walker(state, turn_scans, snapshot);
}

/*
 * A transaction that keeps its snapshot sees a key twice if it inserts one that another has deleted since. So do the statements
 * that a rule makes of one, which share a snapshot. A serializable one must also meet the versions that it does not see.
 */
static bool sees_each_key_once(Snapshot snapshot)
{
    if (snapshot == NULL || snapshot->snapshot_type != SNAPSHOT_MVCC || IsolationIsSerializable())
        return false;
    return snapshot->curcid == FirstCommandId ||
           (!IsolationUsesXactSnapshot() && last_with_a_rule != local_transaction_of(MyProc));
}

static void on_executor_start(QueryDesc *query, int flags)
{
    (next_start_hook ? next_start_hook : standard_ExecutorStart)(query, flags);
    /* Of a rule's statements, at most one sets the tag. So each after the first is noted here, or follows one that was. */
    if (!query->plannedstmt->canSetTag)
        last_with_a_rule = local_transaction_of(MyProc);
    if (*is_pruning_held_up && !(flags & (EXEC_FLAG_EXPLAIN_ONLY | EXEC_FLAG_BACKWARD | EXEC_FLAG_MARK)) &&
        sees_each_key_once(query->estate->es_snapshot))
        turn_scans(query->planstate, query->estate->es_snapshot);
}

void newest_init(void)
{
    is_pruning_held_up = map_zeros(sizeof(*is_pruning_held_up));
    next_start_hook = ExecutorStart_hook;
    ExecutorStart_hook = on_executor_start;
}
