/*
 * Keeps the safekeepers' reserve for logins, reads and failovers. Every reply waits for the WAL that is written, so they
 * go on only while the safekeepers can take all of it.
 *
 * When there is no room, only these may go on logging:
 * - a read, for the few pages that it prunes before it is told not to;
 * - a statement that cannot be undone, until it is complete;
 * - whatever is no transaction's work: an abort, a checkpoint, a session's end, the shim's own records.
 *
 * Everything else is refused: before it begins if it is known to write, and otherwise at its next interrupt, at the next page
 * that it adds to a file, or at its commit. Autovacuum waits instead, unless it has a transaction id.
 */
#include "shim.h"

#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "executor/executor.h"
#include "executor/instrument.h"
#include "storage/ipc.h"
#include "storage/proc.h"
#include "storage/procsignal.h"
#include "tcop/pquery.h"
#include "tcop/tcopprot.h"
#include "tcop/utility.h"
#include "utils/fmgroids.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/wait_event.h"

/* So that a transaction that has written before can still read a little, and commit once there is room. */
#define GRACE_BYTES (32 * 1024)

/* It has four bytes for each row of a page. */
#define PRUNING_RECORD_BYTES_MAX 2048

#define POLL_US 10000

/* By these two bounds a process judges which dead rows nobody needs. No header declares them. */
struct GlobalVisState {
    FullTransactionId definitely_needed, maybe_needed;
};

/* As of the last time that this process was let go on, or its transaction began. */
static WalUsage mark;

/* A statement that cannot be undone, while it runs. Then its commit is still to come. */
static const Node *lasting;
static bool is_lasting_uncommitted;

static bool is_explaining;
static ExecutorStart_hook_type next_start_hook;
static object_access_hook_type next_access_hook;

static bool has_written(void)
{
    return TransactionIdIsValid(GetTopTransactionIdIfAny());
}

static void pg_attribute_noreturn() refuse(void)
{
    ereport(ERROR, errcode(ERRCODE_DISK_FULL), errmsg("cannot write, because the safekeepers' disks are full"),
            errdetail("They keep WAL until the object store has it."),
            errhint("Reads go on, and writes resume as soon as there is room. \"tidemark status\" says why there is none."));
}

/* A vacuum or a concurrent index build writes with no transaction id, and its records may be as small as a read's. */
static bool is_in_query(void)
{
    if (MyProc->statusFlags & PROC_IN_VACUUM)
        return false;
    if (ActivePortal == NULL || ActivePortal->strategy != PORTAL_MULTI_QUERY)
        return true;
    switch (ActivePortal->commandTag) {
    case CMDTAG_CALL:
    case CMDTAG_COPY:
    case CMDTAG_DO:
    case CMDTAG_FETCH:
    case CMDTAG_MOVE:
    case CMDTAG_SELECT:
        return true;
    default:
        return false;
    }
}

static bool has_only_read(void)
{
    return !has_written() && is_in_query() && pgWalUsage.wal_fpi == mark.wal_fpi &&
           pgWalUsage.wal_bytes - mark.wal_bytes <= (uint64) (pgWalUsage.wal_records - mark.wal_records) * PRUNING_RECORD_BYTES_MAX;
}

/* Has this process take all dead rows of users' tables for needed, until its next new snapshot. A vacuum relies on those bounds. */
static void stop_pruning(void)
{
    FormData_pg_class class = {.relkind = RELKIND_RELATION, .relpersistence = RELPERSISTENCE_PERMANENT};
    RelationData any_table = {.rd_id = FirstNormalObjectId, .rd_rel = &class};
    TransactionId oldest;
    FullTransactionId next;
    GlobalVisState *bounds;

    if (!channel->no_room || !IsTransactionState() || !is_in_query())
        return;
    oldest = ShmemVariableCache->oldestXid;
    next = ReadNextFullTransactionId();
    bounds = GlobalVisTestFor(&any_table);
    bounds->definitely_needed = bounds->maybe_needed = FullTransactionIdFromU64(next.value - (uint32) (XidFromFullTransactionId(next) - oldest));
}

static bool may_log(void)
{
    return !channel->no_room || !IsTransactionState() || proc_exit_inprogress || lasting != NULL || is_lasting_uncommitted || has_only_read();
}

/* It would only begin again after an error, and log more each time. */
static bool would_sit_out(void)
{
    return MyBackendType == B_AUTOVAC_WORKER && IsNormalProcessingMode() && !has_written();
}

/* It gives way to whoever wants its lock, or drops a database. */
static void sit_out(void)
{
    pgstat_report_wait_start(PG_WAIT_EXTENSION);
    while (channel->no_room && !QueryCancelPending && !ProcDiePending) {
        ProcessProcSignalBarrier();
        exit_if_fenced();
        pg_usleep(POLL_US);
    }
    pgstat_report_wait_end();
}

static bool must_stop(void)
{
    if (pgWalUsage.wal_bytes - mark.wal_bytes < GRACE_BYTES)
        return false;
    if (!may_log())
        return true;
    mark = pgWalUsage;
    return false;
}

/* An error in the middle of a client's message, or between two requests, would be taken for another's. */
static bool may_be_between_requests(void)
{
    return QueryCancelHoldoffCount > 0 ||
           (MyProcPort != NULL && ActivePortal == NULL && error_context_stack == NULL && debug_query_string == NULL);
}

/* Where PostgreSQL processes interrupts. */
void room_check_interrupted(void)
{
    stop_pruning();
    if (!must_stop())
        return;
    if (would_sit_out())
        sit_out();
    else if (!may_be_between_requests())
        refuse();
}

/* One call may write much and take no interrupt, as for a large object. Nobody may wait here, under the relation's lock. */
void room_check_extension(void)
{
    if (channel->no_room && CritSectionCount == 0 && !would_sit_out() && must_stop())
        refuse();
}

/* A transaction that has not written yet holds no row's lock while it waits. */
static void admit_writer(void)
{
    const uint64 wait_us = channel->room_wait_us;

    if (lasting != NULL)
        return;
    is_lasting_uncommitted = false;
    if (channel->no_room)
        refuse();
    if (wait_us == 0 || has_written())
        return;
    pgstat_report_wait_start(PG_WAIT_EXTENSION);
    pg_usleep(wait_us);
    pgstat_report_wait_end();
}

static void on_executor_start(QueryDesc *query, int flags)
{
    const bool may_write = !(flags & EXEC_FLAG_EXPLAIN_ONLY) && !CommandIsReadOnly(query->plannedstmt);

    if (may_write)
        admit_writer();
    stop_pruning();
    is_explaining = flags & EXEC_FLAG_EXPLAIN_ONLY;
    (next_start_hook ? next_start_hook : standard_ExecutorStart)(query, flags);
    is_explaining = false;
    /* A new process, such as a parallel worker, has taken a snapshot of the catalogs meanwhile. */
    stop_pruning();
}

/* Refused only at their commits, clients that keep trying these would log a little each time. Some need no commit. */
static bool is_known_to_write(Oid function)
{
    switch (function) {
    case F_BRIN_DESUMMARIZE_RANGE:
    case F_BRIN_SUMMARIZE_NEW_VALUES:
    case F_BRIN_SUMMARIZE_RANGE:
    case F_GIN_CLEAN_PENDING_LIST:
    case F_LOWRITE:
    case F_LO_CREAT:
    case F_LO_CREATE:
    case F_LO_FROM_BYTEA:
    case F_LO_IMPORT_TEXT:
    case F_LO_IMPORT_TEXT_OID:
    case F_LO_PUT:
    case F_LO_TRUNCATE:
    case F_LO_TRUNCATE64:
    case F_LO_UNLINK:
    case F_NEXTVAL:
    case F_PG_CREATE_RESTORE_POINT:
    case F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_BYTEA:
    case F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_TEXT:
    case F_PG_NOTIFY:
    case F_PG_SWITCH_WAL:
    case F_SETVAL_REGCLASS_INT8:
    case F_SETVAL_REGCLASS_INT8_BOOL:
        return true;
    default:
        return false;
    }
}

/* For a function that may log much and look like a read, at each call. */
void room_require(void)
{
    if (channel->no_room && lasting == NULL)
        refuse();
}

/* Each function call of the protocol comes this way too. */
static void on_object_access(ObjectAccessType access, Oid class, Oid object, int part, void *argument)
{
    if (channel->no_room && access == OAT_FUNCTION_EXECUTE && !is_explaining && is_known_to_write(object))
        room_require();
    if (next_access_hook)
        next_access_hook(access, class, object, part, argument);
}

static bool detaches_concurrently(const AlterTableStmt *statement)
{
    const AlterTableCmd *first = linitial(statement->cmds);

    return first->subtype == AT_DetachPartition && ((PartitionCmd *) first->def)->concurrent;
}

/* Whether an error would leave it half done, or done. Each logs little. */
static bool cannot_be_undone(Node *statement)
{
    return IsA(statement, DropdbStmt) || IsA(statement, CreatedbStmt) || (IsA(statement, DropStmt) && ((DropStmt *) statement)->concurrent) ||
           (IsA(statement, AlterTableStmt) && detaches_concurrently((AlterTableStmt *) statement)) ||
           ends_prepared(statement);
}

/* Ending a prepared transaction takes one record, and frees its locks. */
void room_admit_utility(Node *statement, bool acts_by_itself, bool is_top_level)
{
    if (IsA(statement, CopyStmt) ? ((CopyStmt *) statement)->is_from
                                 : IsA(statement, VacuumStmt) || IsA(statement, NotifyStmt) ||
                                       (acts_by_itself && !IsA(statement, TransactionStmt)))
        admit_writer();
    /* Anywhere else it fails, and that may be caught. */
    if (is_top_level && !IsTransactionBlock() && cannot_be_undone(statement))
        lasting = statement;
}

void room_note_utility_end(Node *statement)
{
    if (statement != lasting)
        return;
    lasting = NULL;
    is_lasting_uncommitted = true;
}

/* Autovacuum commits before each table. A VACUUM or a procedure may end each of its transactions before it is interrupted. */
static void check_commit(void)
{
    /* What a client's finished statement has logged with no transaction id is done, and an error would say that it is not. */
    const bool may_log_more = pgWalUsage.wal_bytes != mark.wal_bytes && (ActivePortal != NULL || MyProcPort == NULL);

    if (would_sit_out())
        sit_out();
    else if ((has_written() || may_log_more) && !may_log())
        refuse();
}

static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    if (event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE) {
        if (channel->no_room)
            check_commit();
        return;
    }
    mark = pgWalUsage;
    is_lasting_uncommitted = is_explaining = false;
    if (event == XACT_EVENT_ABORT)
        lasting = NULL;
}

void room_init(void)
{
    RegisterXactCallback(on_transaction_event, NULL);
    next_start_hook = ExecutorStart_hook;
    ExecutorStart_hook = on_executor_start;
    next_access_hook = object_access_hook;
    object_access_hook = on_object_access;
}
