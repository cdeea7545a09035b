/*
 * Keeps VACUUM FULL and CLUSTER from losing a row.
 *
 * PostgreSQL's rewrite drops a row that looks updated when it finds the newer version dead. That is
 * wrong if the update was rolled back, and the rewrite can be unaware of that in two cases: the
 * rollback comes while it copies, or the row itself is not committed yet. Others' open transactions
 * can have rows in a catalog, whose locks they do not keep, and the rewriter's own in any table.
 *
 * So such updates are noted before the copy, and the rewrite fails if one has been rolled back by its end.
 */
#include "shim.h"

#include "access/heapam.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/catalog.h"
#include "catalog/objectaccess.h"
#include "storage/bufmgr.h"
#include "storage/procarray.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"

static object_access_hook_type next_access_hook;

static bool is_clustering, has_rolled_back;

/* The table that is being copied, and the updates that must not fail meanwhile. */
static Oid rewritten;
static NameData rewritten_name;
static SubTransactionId began_in;
static List *updaters;

void rewrites_note_utility(Node *statement)
{
    is_clustering = IsA(statement, ClusterStmt);
}

/* A hint that the update has failed is not trusted, since it goes if the page is evicted. */
static TransactionId doubtful_updater(HeapTuple row)
{
    HeapTupleHeader tuple = row->t_data;
    TransactionId updater = HeapTupleHeaderGetRawXmax(tuple);
    bool is_uncommitted;

    if (!TransactionIdIsValid(updater) || HEAP_XMAX_IS_LOCKED_ONLY(tuple->t_infomask) ||
        ItemPointerEquals(&row->t_self, &tuple->t_ctid))
        return InvalidTransactionId;
    is_uncommitted = !HeapTupleHeaderXminCommitted(tuple) && TransactionIdIsInProgress(HeapTupleHeaderGetRawXmin(tuple));
    if (!is_uncommitted && (tuple->t_infomask & (HEAP_XMAX_INVALID | HEAP_XMAX_COMMITTED)))
        return InvalidTransactionId;
    if (tuple->t_infomask & HEAP_XMAX_IS_MULTI)
        updater = HeapTupleGetUpdateXid(tuple);
    return is_uncommitted || TransactionIdIsInProgress(updater) ? updater : InvalidTransactionId;
}

/* The table is locked against all others, so nothing in it changes but hints. */
static void note_updaters(Relation table)
{
    TableScanDesc scan = table_beginscan_strat(table, SnapshotAny, 0, NULL, true, false);

    rewritten = RelationGetRelid(table);
    rewritten_name = table->rd_rel->relname;
    began_in = GetCurrentSubTransactionId();
    updaters = NIL;
    for (HeapTuple row; (row = heap_getnext(scan, ForwardScanDirection)) != NULL;) {
        TransactionId updater = doubtful_updater(row);

        if (TransactionIdIsValid(updater) && (updaters == NIL || llast_oid(updaters) != updater)) {
            MemoryContext outer = MemoryContextSwitchTo(TopTransactionContext);

            updaters = lappend_oid(updaters, updater);
            MemoryContextSwitchTo(outer);
        }
    }
    table_endscan(scan);
}

static void check_updaters(void)
{
    ListCell *cell;

    foreach (cell, updaters)
        if (!TransactionIdIsInProgress(lfirst_oid(cell)) && !TransactionIdDidCommit(lfirst_oid(cell)))
            ereport(ERROR, errcode(ERRCODE_LOCK_NOT_AVAILABLE),
                    errmsg("could not rewrite \"%s\" beside a change to it that was rolled back", NameStr(rewritten_name)),
                    errdetail("PostgreSQL could lose the changed row."),
                    errhint("Try again when the transaction that made the change has ended."));
}

static void begin_if_rewrite(Oid created)
{
    Relation copy = RelationIdGetRelation(created), table;
    Oid original = copy != NULL && copy->rd_rel->relkind == RELKIND_RELATION ? copy->rd_rel->relrewrite : InvalidOid;

    if (copy != NULL)
        RelationClose(copy);
    if (!OidIsValid(original))
        return;
    table = table_open(original, NoLock);
    if (table->rd_tableam == GetHeapamTableAmRoutine() && (IsSystemRelation(table) || (is_clustering && has_rolled_back))) {
        note_updaters(table);
        check_updaters();
    }
    table_close(table, NoLock);
}

/* A rewrite creates its new heap just before it copies, and reports the table as altered just after. */
static void on_object_access(ObjectAccessType access, Oid class, Oid object, int part, void *argument)
{
    if (next_access_hook)
        next_access_hook(access, class, object, part, argument);
    if (class != RelationRelationId || part != 0)
        return;
    if (access == OAT_POST_CREATE)
        begin_if_rewrite(object);
    if (access == OAT_POST_ALTER && object == rewritten) {
        check_updaters();
        rewritten = InvalidOid;
    }
}

static void on_subtransaction_event(SubXactEvent event, SubTransactionId own, SubTransactionId parent pg_attribute_unused(),
                                    void *unused pg_attribute_unused())
{
    if (event == SUBXACT_EVENT_ABORT_SUB) {
        has_rolled_back = true;
        /* An index's expression may catch an error in the middle of the copy. */
        if (own == began_in)
            rewritten = InvalidOid;
    }
}

static void on_transaction_event(XactEvent event pg_attribute_unused(), void *unused pg_attribute_unused())
{
    has_rolled_back = false;
    rewritten = InvalidOid;
}

void rewrites_init(void)
{
    RegisterXactCallback(on_transaction_event, NULL);
    RegisterSubXactCallback(on_subtransaction_event, NULL);
    next_access_hook = object_access_hook;
    object_access_hook = on_object_access;
}
