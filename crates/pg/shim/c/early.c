/*
 * Works out how much of the log explains a request's reply, so that it need not wait for the rest.
 *
 * That is known only for the plans, functions, commands and messages that are listed here. Anything else is *doubt*, and the
 * reply then waits for all the log that is written. See "Why a reply may be early" in README.md, and journal 388.
 */
#include "shim.h"

#include "access/htup_details.h"
#include "access/sysattr.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/catalog.h"
#include "catalog/pg_am.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "commands/trigger.h"
#include "executor/executor.h"
#include "nodes/nodeFuncs.h"
#include "utils/fmgroids.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
#include "utils/timestamp.h"

/* Each costs a second look at its page. */
#define MISSES_MAX 64

static ExecutorStart_hook_type next_start_hook;

/* By a gateway that can make use of it, and unless a library is loaded that may do anything. */
static bool is_wanted, is_forgone;

/* Since the last ReadyForQuery left. */
static bool is_in_doubt = true, is_answered;
static XLogRecPtr seen_to;
static int misses;

/* A later request can resume a portal, or read what this one has stored. */
static bool is_transaction_in_doubt;

/* A plan keeps what a function returned while it was made, and may serve any session. So all that follows needs the log of that time. */
static bool are_caches_in_doubt;
static XLogRecPtr caches_need;

void early_begin(void)
{
    is_wanted = true;
}

void early_forgo(void)
{
    is_forgone = is_in_doubt = true;
}

bool early_is_possible(void)
{
    return !is_in_doubt;
}

void early_doubt(void)
{
    is_in_doubt = true;
}

static void doubt_transaction(void)
{
    is_in_doubt = is_transaction_in_doubt = true;
}

void early_note_end(XLogRecPtr end)
{
    seen_to = Max(seen_to, end);
}

bool early_affords_miss(void)
{
    is_in_doubt |= ++misses > MISSES_MAX;
    return !is_in_doubt;
}

static bool is_plain_table(Relation table)
{
    return table != NULL && table->rd_tableam == GetHeapamTableAmRoutine() && RelationIsPermanent(table) && !IsCatalogRelation(table);
}

static bool is_plain_scan(PlanState *node, Relation index)
{
    return index != NULL && index->rd_rel->relam == BTREE_AM_OID && is_plain_table(((ScanState *) node)->ss_currentRelation);
}

/* A foreign key's triggers run plans, which are judged like any other. */
static bool is_plain_target(const ResultRelInfo *target)
{
    for (int i = 0; target->ri_TrigDesc != NULL && i < target->ri_TrigDesc->numtriggers; i++) {
        if (RI_FKey_trigger_type(target->ri_TrigDesc->triggers[i].tgfoid) == RI_TRIGGER_NONE)
            return false;
    }
    return is_plain_table(target->ri_RelationDesc);
}

static bool is_listed_node(PlanState *node)
{
    const ModifyTableState *change = (ModifyTableState *) node;

    switch (nodeTag(node)) {
    case T_IndexScanState:
        return is_plain_scan(node, ((IndexScanState *) node)->iss_RelationDesc);
    case T_IndexOnlyScanState:
        return is_plain_scan(node, ((IndexOnlyScanState *) node)->ioss_RelationDesc);
    case T_ModifyTableState:
        return change->operation != CMD_MERGE && change->mt_nrels == 1 && change->rootResultRelInfo == change->resultRelInfo &&
               is_plain_target(change->resultRelInfo);
    case T_AggState:
    case T_AppendState:
    case T_CteScanState:
    case T_FunctionScanState:
    case T_GroupState:
    case T_HashJoinState:
    case T_HashState:
    case T_IncrementalSortState:
    case T_LimitState:
    case T_LockRowsState:
    case T_MaterialState:
    case T_MemoizeState:
    case T_MergeAppendState:
    case T_MergeJoinState:
    case T_NestLoopState:
    case T_ProjectSetState:
    case T_ResultState:
    case T_SortState:
    case T_SubqueryScanState:
    case T_UniqueState:
    case T_ValuesScanState:
    case T_WindowAggState:
        return true;
    default:
        return false;
    }
}

static bool has_unlisted_node(PlanState *node, void *unused)
{
    return !is_listed_node(node) || planstate_tree_walker(node, has_unlisted_node, unused);
}

/* An xmax may be an id that the log does not name yet. */
static bool selects_system_column(const PlannedStmt *plan)
{
    ListCell *cell;

    foreach (cell, permissions_of(plan)) {
        int first = bms_next_member(((PermissionsEntry *) lfirst(cell))->selectedCols, -1);

        if (first >= 0 && first + FirstLowInvalidHeapAttributeNumber < 0)
            return true;
    }
    return false;
}

/* That a serializable statement has not failed depends on commits whose rows it never meets. */
static void on_executor_start(QueryDesc *query, int flags)
{
    (next_start_hook ? next_start_hook : standard_ExecutorStart)(query, flags);
    if (is_wanted && !is_transaction_in_doubt &&
        (IsolationIsSerializable() || selects_system_column(query->plannedstmt) || has_unlisted_node(query->planstate, NULL)))
        doubt_transaction();
}

/* Those that are only stable because they ask the session's settings, as for its time zone. */
static bool takes_a_time(Form_pg_proc function)
{
    for (int i = 0; i < function->pronargs; i++) {
        const Oid type = function->proargtypes.values[i];

        if (type == TIMESTAMPTZOID || type == TIMESTAMPOID || type == DATEOID || type == INTERVALOID)
            return true;
    }
    return false;
}

/* Whether it asks nothing of the database but the catalogs. The gate has its own rule for a sequence's values. */
static bool is_listed_builtin(Oid function)
{
    HeapTuple row;
    Form_pg_proc fields;
    bool is_listed;

    switch (function) {
    case F_ANYTEXTCAT:
    case F_CLOCK_TIMESTAMP:
    case F_CONCAT:
    case F_GEN_RANDOM_UUID:
    case F_NEXTVAL:
    case F_NOW:
    case F_RANDOM:
    case F_STATEMENT_TIMESTAMP:
    case F_TEXTANYCAT:
    case F_TRANSACTION_TIMESTAMP:
        return true;
    }
    if ((row = SearchSysCache1(PROCOID, ObjectIdGetDatum(function))) == NULL)
        return false;
    fields = (Form_pg_proc) GETSTRUCT(row);
    is_listed = fields->provolatile == PROVOLATILE_IMMUTABLE || (fields->provolatile == PROVOLATILE_STABLE && takes_a_time(fields));
    ReleaseSysCache(row);
    return is_listed;
}

void early_note_function(Oid function)
{
    enum { UNASKED, LISTED, UNLISTED };
    static uint8 verdicts[FirstGenbkiObjectId];

    if (!is_wanted)
        return;
    if (function < FirstGenbkiObjectId && verdicts[function] == UNASKED)
        verdicts[function] = is_listed_builtin(function) ? LISTED : UNLISTED;
    if (function >= FirstGenbkiObjectId || verdicts[function] == UNLISTED) {
        doubt_transaction();
        are_caches_in_doubt = true;
    }
}

static bool is_listed_command(Node *statement)
{
    if (!IsA(statement, TransactionStmt))
        return IsA(statement, ExecuteStmt);
    switch (((TransactionStmt *) statement)->kind) {
    case TRANS_STMT_BEGIN:
    case TRANS_STMT_START:
    case TRANS_STMT_COMMIT:
    case TRANS_STMT_ROLLBACK:
    case TRANS_STMT_SAVEPOINT:
    case TRANS_STMT_RELEASE:
    case TRANS_STMT_ROLLBACK_TO:
        return true;
    default:
        return false;
    }
}

void early_note_utility(Node *statement)
{
    is_in_doubt |= !is_listed_command(statement);
}

/* Rows, their description and count, and the protocol's bare acknowledgements. */
void early_note_message(char type)
{
    is_answered = type == 'Z';
    switch (type) {
    case '1': case '2': case '3': case 'C': case 'D': case 'I': case 'T': case 'Z': case 'n': case 's': case 't':
        break;
    default:
        is_in_doubt = true;
    }
}

/* All that has been said has its mark. A session's later replies leave after it, so they need not reckon with it again. */
void early_note_flush(void)
{
    if (!is_answered)
        return;
    if (are_caches_in_doubt)
        caches_need = GetXLogWriteRecPtr();
    is_transaction_in_doubt &= IsTransactionOrTransactionBlock();
    is_in_doubt = !is_wanted || is_forgone || is_transaction_in_doubt;
    is_answered = are_caches_in_doubt = false;
    seen_to = InvalidXLogRecPtr;
    misses = 0;
}

/* The log up to this position, and what lies behind the horizon, explains all since the last ReadyForQuery. Or UNKNOWN_END. */
XLogRecPtr early_reckon(void)
{
    static TimestampTz settings_loaded;

    /* ALTER SYSTEM is logged, and is no transaction. */
    if (settings_loaded != PgReloadTime) {
        settings_loaded = PgReloadTime;
        is_in_doubt = are_caches_in_doubt = true;
    }
#if !IS_18
    /* It prunes beyond any horizon. */
    is_in_doubt |= old_snapshot_threshold >= 0;
#endif
    if (is_in_doubt || !TransactionIdIsValid(horizon_now()))
        return UNKNOWN_END;
    early_note_end(endings_of_all());
    return Max(seen_to, caches_need);
}

static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    if (!TransactionIdIsValid(GetTopTransactionIdIfAny()))
        return;
    /* It may have stored any id that has been given out, and those who read that row will not ask. */
    if ((event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE) && (is_transaction_in_doubt || !is_wanted))
        gate_log_newest_transaction_id();
    if (event == XACT_EVENT_COMMIT)
        is_in_doubt = true;
}

void early_init(void)
{
    next_start_hook = ExecutorStart_hook;
    ExecutorStart_hook = on_executor_start;
    RegisterXactCallback(on_transaction_event, NULL);
}
