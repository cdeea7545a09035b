/*
 * On a read replica, refuses a table or an index that is newer than the query's snapshot.
 *
 * A rewrite or a build leaves out the rows that no snapshot of the primary's needs, and logs nothing that would cancel a query here.
 */
#include "replica.h"

#include "access/htup_details.h"
#include "access/parallel.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_class.h"
#include "catalog/pg_index.h"
#include "executor/execdesc.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

/*
 * A rewrite of pg_class or pg_index freezes the rows that tell, and that too without a conflict. These say whether one
 * of the two has been invalidated since their files were noted: before the transaction's first snapshot, and after it.
 */
static bool is_unnoted = true, may_be_rewritten;

static void on_invalidation(Datum unused pg_attribute_unused(), Oid id)
{
    if (id == InvalidOid || id == RelationRelationId || id == IndexRelationId)
        *(FirstSnapshotSet ? &may_be_rewritten : &is_unnoted) = true;
}

static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT) {
        is_unnoted |= may_be_rewritten;
        may_be_rewritten = false;
    }
}

static Oid file_of(Oid id)
{
    const Relation catalog = RelationIdGetRelation(id);
    const Oid file = catalog->rd_node.relNode;

    RelationClose(catalog);
    return file;
}

static bool are_catalogs_rewritten(void)
{
    static Oid classes, indexes;

    if (is_unnoted && !may_be_rewritten) {
        classes = file_of(RelationRelationId);
        indexes = file_of(IndexRelationId);
        is_unnoted = may_be_rewritten;
    }
    return may_be_rewritten && (is_unnoted || classes != file_of(RelationRelationId) || indexes != file_of(IndexRelationId));
}

/* Releases the `row`. A cached one is never frozen, so its id may be of an earlier lap. */
static bool is_row_newer(HeapTuple row, Snapshot snapshot)
{
    TransactionId writer;

    if (row == NULL)
        return false;
    writer = HeapTupleHeaderGetXmin(row->t_data);
    ReleaseSysCache(row);
    return TransactionIdFollowsOrEquals(writer, snapshot->xmin) && TransactionIdPrecedes(writer, ReadNextTransactionId()) &&
           XidInMVCCSnapshot(writer, snapshot);
}

static bool is_newer(int cache, Oid id, Snapshot snapshot)
{
    return is_row_newer(SearchSysCache1(cache, ObjectIdGetDatum(id)), snapshot);
}

static void check_table(Oid id, Snapshot snapshot)
{
    const Relation table = RelationIdGetRelation(id);
    bool has_changed;
    int columns;
    List *indexes;
    ListCell *it;

    if (table == NULL)
        return;
    indexes = RelationGetIndexList(table);
    columns = RelationGetNumberOfAttributes(table);
    RelationClose(table);
    has_changed = is_newer(RELOID, id, snapshot);
    /* Dropping or renaming a column leaves the table's own row alone. */
    for (int column = 1; column <= columns; column++)
        has_changed |= is_row_newer(SearchSysCache2(ATTNUM, ObjectIdGetDatum(id), Int16GetDatum(column)), snapshot);
    foreach (it, indexes)
        has_changed |= is_newer(RELOID, lfirst_oid(it), snapshot) || is_newer(INDEXRELID, lfirst_oid(it), snapshot);
    list_free(indexes);
    /* A worker has no files noted from before its snapshot. It relies on the conflict that feedback.c logs. */
    if (has_changed || (!IsParallelWorker() && are_catalogs_rewritten()))
        ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE), errmsg("canceling statement due to conflict with recovery"),
                errdetail("\"%s\" or one of its indexes has changed since the snapshot was taken.", get_rel_name(id)));
}

void rebuilds_check_query(QueryDesc *query)
{
    ListCell *it;

    /* A worker's own plan has been checked by its leader, but not the queries of the functions that it calls. */
    if (query->snapshot == InvalidSnapshot || !IsMVCCSnapshot(query->snapshot) || (query->dest != NULL && query->dest->mydest == DestTupleQueue))
        return;
    foreach (it, query->plannedstmt->rtable) {
        const RangeTblEntry *entry = lfirst(it);

        if (entry->rtekind == RTE_RELATION && (entry->relkind == RELKIND_RELATION || entry->relkind == RELKIND_MATVIEW))
            check_table(entry->relid, query->snapshot);
    }
}

/* A table is copied with no executor. */
void rebuilds_check_utility(Node *statement)
{
    const CopyStmt *copy = (CopyStmt *) statement;

    if (IsA(statement, CopyStmt) && copy->relation != NULL && !copy->is_from)
        check_table(RangeVarGetRelid(copy->relation, AccessShareLock, false), GetActiveSnapshot());
}

void rebuilds_init(void)
{
    CacheRegisterRelcacheCallback(on_invalidation, 0);
    RegisterXactCallback(on_transaction_event, NULL);
}
