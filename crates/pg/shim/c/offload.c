/*
 * Under `tidemark.offload`, a query node computes what CREATE TABLE AS, INSERT ... SELECT and a materialized view store.
 *
 * The query is planned as ever, so its locks are taken and its privileges checked here. A node above that plan gives the
 * query node's rows in its place, if all of them have come. After any refusal or failure, the plan runs.
 *
 * The rows are those of a later moment than the statement's snapshot, as if it had begun then. That is PostgreSQL's
 * answer only under READ COMMITTED, while the transaction has written nothing, and if nothing else reads by that snapshot (moments.c).
 */
#include "shim.h"

#include "access/xact.h"
#include "catalog/pg_class.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_type.h"
#include "executor/executor.h"
#include "miscadmin.h"
#include "nodes/extensible.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "optimizer/planner.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteManip.h"
#include "storage/lock.h"
#include "utils/evtcache.h"
#include "utils/guc.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/syscache.h"
#include "utils/tuplestore.h"

#define NODE_NAME "Offload"

typedef struct Offload {
    CustomScanState scan;
    /* NULL if the plan runs. */
    Tuplestorestate *rows;
    TupleTableSlot *row;
    bool has_begun;
} Offload;

static planner_hook_type next_planner_hook;
static bool is_wanted;

/* The text of the utility statement that is about to plan a query and store its rows. */
static const char *storing;
/* Whether nothing had been written before it. It writes to the catalogs before its query starts. */
static bool began_clean;

/* How often this backend has heard that some enum's label may have changed. */
static uint64 label_changes;

static void say_why_not(const char *why)
{
    if (why[0] != '\0')
        ereport(NOTICE, errmsg("this query runs on the primary: %s", why));
}

static bool is_clean(void)
{
    return !TransactionIdIsValid(GetTopTransactionIdIfAny());
}

static void on_label_change(Datum unused pg_attribute_unused(), int cache pg_attribute_unused(), uint32 hash pg_attribute_unused())
{
    label_changes++;
}

/* An enum's values come back as labels. Whoever changes one holds the type's lock until all backends have been told. */
static bool may_have_other_labels(TupleDesc columns, uint64 changes_before)
{
    for (int at = 0; at < columns->natts; at++) {
        const Oid type = getBaseType(TupleDescAttr(columns, at)->atttypid);
        LOCKTAG tag;

        if (!type_is_enum(type))
            continue;
        SET_LOCKTAG_OBJECT(tag, MyDatabaseId, TypeRelationId, type, 0);
        if (LockAcquire(&tag, RowShareLock, false, true) == LOCKACQUIRE_NOT_AVAIL)
            return true;
        LockRelease(&tag, RowShareLock, false);
        AcceptInvalidationMessages();
        if (label_changes != changes_before)
            return true;
    }
    return false;
}

static const char *fetch_rows(Offload *it, EState *state)
{
    List *kept = ((CustomScan *) it->scan.ss.ps.plan)->custom_private;
    Query *query = linitial(kept);
    const char *sql, *refusal;
    const uint64 changes_before = label_changes;

    if (IsolationUsesXactSnapshot())
        return "the transaction is not READ COMMITTED";
    if (!is_clean() && !boolVal(lsecond(kept)))
        return "the transaction has written";
    sql = portable_text(query, state);
    refusal = errand_run(sql, it->row->tts_tupleDescriptor, count_nonjunk_tlist_entries(query->targetList), it->rows);
    if (refusal == NULL && may_have_other_labels(it->row->tts_tupleDescriptor, changes_before))
        return "an enum's labels may have changed meanwhile";
    /* No lock keeps a schema or a type from being renamed. */
    AcceptInvalidationMessages();
    return refusal != NULL || strcmp(sql, portable_text(query, state)) == 0 ? refusal : "a name has changed meanwhile";
}

static void fall_back(Offload *it, const char *why)
{
    say_why_not(why);
    tuplestore_end(it->rows);
    it->rows = NULL;
}

static void begin(CustomScanState *scan, EState *state, int flags)
{
    Offload *it = (Offload *) scan;
    const char *refusal;

    outerPlanState(scan) = ExecInitNode(outerPlan(scan->ss.ps.plan), state, flags);
    if (!is_wanted || (flags & EXEC_FLAG_EXPLAIN_ONLY))
        return;
    it->row = ExecInitExtraTupleSlot(state, ExecGetResultType(&scan->ss.ps), &TTSOpsMinimalTuple);
    it->rows = tuplestore_begin_heap(false, false, work_mem);
    if ((refusal = fetch_rows(it, state)) != NULL)
        fall_back(it, refusal);
}

static TupleTableSlot *next_row(CustomScanState *scan)
{
    Offload *it = (Offload *) scan;
    TupleTableSlot *row = it->row, *own = ExecClearTuple(scan->ss.ps.ps_ResultTupleSlot);

    if (it->rows != NULL && !it->has_begun && !moments_leave_snapshot(scan->ss.ps.state))
        fall_back(it, "a function reads by the statement's snapshot");
    it->has_begun = true;
    if (it->rows != NULL)
        tuplestore_gettupleslot(it->rows, true, false, row);
    else
        row = ExecProcNode(outerPlanState(scan));
    if (TupIsNull(row))
        return own;
    slot_getallattrs(row);
    memcpy(own->tts_values, row->tts_values, row->tts_nvalid * sizeof(Datum));
    memcpy(own->tts_isnull, row->tts_isnull, row->tts_nvalid);
    return ExecStoreVirtualTuple(own);
}

static void end(CustomScanState *scan)
{
    if (((Offload *) scan)->rows != NULL)
        tuplestore_end(((Offload *) scan)->rows);
    ExecEndNode(outerPlanState(scan));
}

static void rescan(CustomScanState *scan pg_attribute_unused())
{
    elog(ERROR, "an offloaded query is read only once");
}

static Node *make_state(CustomScan *plan pg_attribute_unused())
{
    static const CustomExecMethods methods = {.CustomName = NODE_NAME, .BeginCustomScan = begin, .ExecCustomScan = next_row,
                                              .EndCustomScan = end, .ReScanCustomScan = rescan};
    Offload *it = (Offload *) newNode(sizeof(Offload), T_CustomScanState);

    it->scan.methods = &methods;
    return (Node *) it;
}

static const CustomScanMethods PLAN_METHODS = {NODE_NAME, make_state};

/* Puts the node above a plan, unless that does not begin with the query's columns, as one may that is proved empty. */
static void put_above(Plan **place, Query *query, bool is_known_clean)
{
    CustomScan *scan = makeNode(CustomScan);
    Plan *plan = *place, *own = &scan->scan.plan;
    const int count = count_nonjunk_tlist_entries(query->targetList);
    ListCell *cell;

    if (count == 0 || count > list_length(plan->targetlist))
        return;
    foreach (cell, plan->targetlist) {
        TargetEntry *column = flatCopyTargetEntry(lfirst(cell));
        const int at = foreach_current_index(cell);

        if (at < count && exprType((Node *) column->expr) != exprType((Node *) list_nth_node(TargetEntry, query->targetList, at)->expr))
            return;
        column->expr = (Expr *) makeVarFromTargetEntry(OUTER_VAR, column);
        own->targetlist = lappend(own->targetlist, column);
    }
    own->startup_cost = plan->startup_cost;
    own->total_cost = plan->total_cost;
    own->plan_rows = plan->plan_rows;
    own->plan_width = plan->plan_width;
    own->lefttree = plan;
    scan->methods = &PLAN_METHODS;
    scan->custom_private = list_make2(query, makeBoolean(is_known_clean));
    *place = own;
}

/* Whether anything but its SELECT may read by the statement's snapshot. */
static bool reads_elsewhere(Query *insert)
{
    Relation table = RelationIdGetRelation(rt_fetch(insert->resultRelation, insert->rtable)->relid);
    const bool has_rules = table->rd_rules != NULL;

    RelationClose(table);
    return has_rules || insert->hasSubLinks || insert->querySource != QSRC_ORIGINAL;
}

static const char *objection_to(Query *statement, Query *query)
{
    const char *objection = portable_objection(query);

    return objection == NULL && statement->commandType == CMD_INSERT ? moments_objection(statement) : objection;
}

/* The place of an INSERT's SELECT among its sources, or 0. A refresh has INSERTs of its own, of temporary tables. */
static int source_of(Query *insert)
{
    List *from = insert->jointree->fromlist;
    const int source = list_length(from) == 1 && IsA(linitial(from), RangeTblRef) ? linitial_node(RangeTblRef, from)->rtindex : 0;
    const bool is_select = source != 0 && rt_fetch(source, insert->rtable)->rtekind == RTE_SUBQUERY;

    return is_select && !InSecurityRestrictedOperation() && !reads_elsewhere(insert) ? source : 0;
}

/* With the INSERT's own WITH queries. */
static Query *standing_alone(Query *insert, int source)
{
    Query *query = copyObject(rt_fetch(source, insert->rtable)->subquery);

    IncrementVarSublevelsUp((Node *) query, -1, 1);
    query->cteList = list_concat(copyObject(insert->cteList), query->cteList);
    query->hasRecursive |= insert->hasRecursive;
    return query;
}

/* A lasting table may have a temporary child, of which no query node knows. */
static bool has_temporary_child(PlannedStmt *plan)
{
    ListCell *cell;

    foreach (cell, plan->rtable) {
        RangeTblEntry *source = lfirst(cell);

        if (source->rtekind == RTE_RELATION && get_rel_persistence(source->relid) == RELPERSISTENCE_TEMP && has_superclass(source->relid))
            return true;
    }
    return false;
}

static PlannedStmt *on_plan(Query *statement, const char *text, int options, ParamListInfo parameters)
{
    const bool is_stored = text == storing && text != NULL && statement->commandType == CMD_SELECT, is_known_clean = is_stored && began_clean;
    const int source = is_wanted && statement->commandType == CMD_INSERT ? source_of(statement) : 0;
    Query *query = source != 0 ? standing_alone(statement, source) : is_wanted && is_stored ? copyObject(statement) : NULL;
    const char *objection = query == NULL ? "" : objection_to(statement, query);
    PlannedStmt *plan;
    Plan **place;

    if (is_stored)
        storing = NULL;
    if (objection == NULL && source != 0) {
        Query *select = rt_fetch(source, statement->rtable)->subquery;

        /* OFFSET 0 keeps its plan apart from the INSERT's own expressions. */
        if (select->limitOffset == NULL)
            select->limitOffset = (Node *) makeConst(INT8OID, -1, InvalidOid, sizeof(int64), Int64GetDatum(0), false, true);
    }
    plan = (next_planner_hook ? next_planner_hook : standard_planner)(statement, text, options, parameters);
    if (objection == NULL && has_temporary_child(plan))
        objection = "a table has a temporary child";
    if (objection != NULL) {
        say_why_not(objection);
        return plan;
    }
    place = source == 0 ? &plan->planTree : &outerPlan(plan->planTree);
    /* The planner leaves that scan out if it would only pass rows on. */
    if (source != 0 && IsA(*place, SubqueryScan) && ((Scan *) *place)->scanrelid == (Index) source)
        place = &((SubqueryScan *) *place)->subplan;
    put_above(place, query, is_known_clean);
    return plan;
}

void offload_note_utility(Node *statement, const char *text)
{
    if (IsA(statement, ExplainStmt))
        statement = ((Query *) ((ExplainStmt *) statement)->query)->utilityStmt;
    if (is_wanted && statement != NULL && (IsA(statement, CreateTableAsStmt) || IsA(statement, RefreshMatViewStmt))) {
        storing = text;
        began_clean = is_clean() && EventCacheLookup(EVT_DDLCommandStart) == NIL;
    }
}

/* Also after an error: that text's memory may be used for another. */
void offload_note_utility_end(const char *text, bool is_subcommand)
{
    if (text == storing && !is_subcommand)
        storing = NULL;
}

static void on_transaction_event(XactEvent event pg_attribute_unused(), void *unused pg_attribute_unused())
{
    storing = NULL;
}

static void on_subtransaction_event(SubXactEvent event, SubTransactionId own pg_attribute_unused(), SubTransactionId parent pg_attribute_unused(),
                                    void *unused pg_attribute_unused())
{
    if (event == SUBXACT_EVENT_ABORT_SUB)
        storing = NULL;
}

/*
 * It is off by default. It gains a columnar scan, and costs a login to a query node for each statement, so it is for
 * sessions that store what large queries give. See journal 431.
 */
void offload_init(void)
{
    DefineCustomBoolVariable("tidemark.offload", "Has a query node compute what a statement stores.", NULL, &is_wanted, false, PGC_USERSET, 0,
                             NULL, NULL, NULL);
    CacheRegisterSyscacheCallback(ENUMOID, on_label_change, 0);
    RegisterCustomScanMethods(&PLAN_METHODS);
    RegisterXactCallback(on_transaction_event, NULL);
    RegisterSubXactCallback(on_subtransaction_event, NULL);
    next_planner_hook = planner_hook;
    planner_hook = on_plan;
}
