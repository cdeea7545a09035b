/*
 * Keeps a statement from reading two moments: an offloaded query's rows are later than the statement's snapshot.
 *
 * So nothing else may read by that snapshot, as a stable function would. Its readers are counted in the snapshot itself, which
 * carries the count into its copies. If another has come before the first row, the plan runs. One that comes later fails.
 * The catalogs foretell the usual ones, so that the plan runs for those too. No answer rests on that.
 */
#include "shim.h"

#include "access/genam.h"
#include "access/parallel.h"
#include "access/table.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_trigger.h"
#include "catalog/pg_type.h"
#include "executor/executor.h"
#include "nodes/nodeFuncs.h"
#include "parser/parsetree.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

/* PostgreSQL uses this field only in dirty snapshots. In a new one it is zero, unless a parallel worker has restored that. */
#define readers_of(snapshot) ((snapshot)->speculativeToken)
enum { ONE = 1, SEVERAL, OUTDATED };

static ExecutorStart_hook_type next_start_hook;

static void note_reader(Snapshot snapshot)
{
    if (snapshot == InvalidSnapshot || snapshot->snapshot_type != SNAPSHOT_MVCC || !snapshot->copied || IsParallelWorker())
        return;
    if (readers_of(snapshot) == OUTDATED)
        ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("a function would read an earlier moment than the offloaded query has read"),
                errhint("Turn tidemark.offload off for this statement."));
    readers_of(snapshot) = readers_of(snapshot) == 0 ? ONE : SEVERAL;
}

static void on_executor_start(QueryDesc *query, int flags)
{
    if (query->plannedstmt->relationOids != NIL)
        note_reader(query->snapshot);
    (next_start_hook ? next_start_hook : standard_ExecutorStart)(query, flags);
}

/* These go by the active snapshot with no executor. */
void moments_note_function(Oid function)
{
    if ((function == F_LO_OPEN || function == F_LO_GET_OID || function == F_LO_GET_OID_INT8_INT4 || function == F_PG_CURRENT_SNAPSHOT ||
         function == F_TXID_CURRENT_SNAPSHOT) && ActiveSnapshotSet())
        note_reader(GetActiveSnapshot());
}

/* False if its snapshot has had another reader. Otherwise it will have none. */
bool moments_leave_snapshot(EState *state)
{
    if (readers_of(state->es_snapshot) != ONE)
        return false;
    readers_of(state->es_snapshot) = OUTDATED;
    return true;
}

/* A volatile one takes snapshots of its own, unless it is inlined. Many that users declare immutable read tables all the same. */
static bool may_read(Oid function, void *unused pg_attribute_unused())
{
    Oid language;

    if (function < FirstNormalObjectId)
        return false;
    language = GetSysCacheOid1(PROCOID, Anum_pg_proc_prolang, ObjectIdGetDatum(function));
    switch (func_volatile(function)) {
    case PROVOLATILE_VOLATILE:
        return language == SQLlanguageId;
    case PROVOLATILE_IMMUTABLE:
        return language != ClanguageId && language != INTERNALlanguageId;
    default:
        return true;
    }
}

static bool calls_reader(Node *node, void *unused);

static bool is_reading_check(HeapTuple row, TupleDesc columns)
{
    bool is_null;
    const Datum check = heap_getattr(row, Anum_pg_constraint_conbin, columns, &is_null);

    return !is_null && calls_reader(stringToNode(TextDatumGetCString(check)), NULL);
}

static bool is_users_trigger(HeapTuple row, TupleDesc columns pg_attribute_unused())
{
    return !((Form_pg_trigger) GETSTRUCT(row))->tgisinternal;
}

/* It goes by a catalog, so that no partition is locked. */
static bool has_row(Oid catalog_id, Oid index, AttrNumber column, Oid owner, bool (*fits)(HeapTuple, TupleDesc))
{
    const Relation catalog = table_open(catalog_id, AccessShareLock);
    ScanKeyData key;
    SysScanDesc scan;
    HeapTuple row;
    bool has = false;

    ScanKeyInit(&key, column, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(owner));
    scan = systable_beginscan(catalog, index, true, NULL, 1, &key);
    while (!has && (row = systable_getnext(scan)) != NULL)
        has = fits(row, RelationGetDescr(catalog));
    systable_endscan(scan);
    table_close(catalog, AccessShareLock);
    return has;
}

static bool calls_reader(Node *node, void *unused)
{
    if (node == NULL)
        return false;
    check_stack_depth();
    for (Oid domain = IsA(node, CoerceToDomain) ? exprType(node) : InvalidOid; OidIsValid(domain);
         domain = GetSysCacheOid1(TYPEOID, Anum_pg_type_typbasetype, ObjectIdGetDatum(domain))) {
        if (has_row(ConstraintRelationId, ConstraintTypidIndexId, Anum_pg_constraint_contypid, domain, is_reading_check))
            return true;
    }
    return check_functions_in_node(node, may_read, NULL) || expression_tree_walker(node, calls_reader, unused);
}

/* Why something but its SELECT is likely to read by this INSERT's snapshot, or NULL. */
const char *moments_objection(Query *insert)
{
    const RangeTblEntry *target = rt_fetch(insert->resultRelation, insert->rtable);
    ListCell *cell;

    if (query_tree_walker(insert, calls_reader, NULL, QTW_IGNORE_RC_SUBQUERIES))
        return "the INSERT calls a function that a user has made";
    foreach (cell, target->relkind == RELKIND_PARTITIONED_TABLE ? find_all_inheritors(target->relid, NoLock, NULL) : list_make1_oid(target->relid)) {
        if (has_row(TriggerRelationId, TriggerRelidNameIndexId, Anum_pg_trigger_tgrelid, lfirst_oid(cell), is_users_trigger) ||
            has_row(ConstraintRelationId, ConstraintRelidTypidNameIndexId, Anum_pg_constraint_conrelid, lfirst_oid(cell), is_reading_check))
            return "the table has a trigger, or a check that calls a function that a user has made";
    }
    return NULL;
}

void moments_init(void)
{
    next_start_hook = ExecutorStart_hook;
    ExecutorStart_hook = on_executor_start;
}
