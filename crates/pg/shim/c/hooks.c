/* PostgreSQL's hooks: every commit reaches the log, and what could not survive a failover is refused. */
#include "stream.h"

#include <sys/mman.h>

#include "access/detoast.h"
#include "access/htup_details.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "commands/defrem.h"
#include "nodes/makefuncs.h"
#include "storage/sinval.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/fmgrtab.h"
#include "utils/guc.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/syscache.h"

static const char NO_SERVER_FILES[] =
    "It would let data out before it is saved by a majority. Use the client's form, such as psql's \\copy.";
static const char NO_REPLICATION[] = "The log is kept by the safekeepers and in the object store.";

/* Each safekeeper and reader holds a record whole, and none takes one of 1 GB. */
#define MESSAGE_MB_MAX 256
/* Every commit waits for it. */
#define USERS_MESSAGE_MB_MAX 1

static ProcessUtility_hook_type next_utility_hook;
static object_access_hook_type next_access_hook;
static needs_fmgr_hook_type next_lookup_hook;

static bool is_preparing, has_set_sequence;
static Size released_subtransactions;
static List *replaced_builtins;

static void pg_attribute_noreturn() refuse(const char *what, const char *why)
{
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("Tidemark does not support %s", what),
            errdetail("%s", why));
}

/* A commit's record lists them. Any role can make as many as it likes, with temporary tables. */
static void check_invalidations(void)
{
    SharedInvalidationMessage *messages;
    bool unused;
    Size count = xactGetCommittedInvalidationMessages(&messages, &unused);

    if (count > 0)
        pfree(messages);
    if (count * sizeof(*messages) > (Size) MESSAGE_MB_MAX << 20)
        ereport(ERROR, errcode(ERRCODE_PROGRAM_LIMIT_EXCEEDED), errmsg("this transaction has changed the catalogs too often"),
                errdetail("Its commit record would have more than %d MB.", MESSAGE_MB_MAX));
}

/* An abort's record lists these too, and cannot be refused. */
static void on_subtransaction_event(SubXactEvent event, SubTransactionId own pg_attribute_unused(),
                                    SubTransactionId parent pg_attribute_unused(), void *unused pg_attribute_unused())
{
    if (event == SUBXACT_EVENT_PRE_COMMIT_SUB && TransactionIdIsValid(GetCurrentTransactionIdIfAny()) &&
        ++released_subtransactions * sizeof(TransactionId) > (Size) MESSAGE_MB_MAX << 20)
        ereport(ERROR, errcode(ERRCODE_PROGRAM_LIMIT_EXCEEDED), errmsg("this transaction has too many subtransactions"),
                errdetail("Its commit record would have more than %d MB.", MESSAGE_MB_MAX));
}

static void refuse_on_a_fork(void)
{
    if (channel->forked)
        ereport(ERROR, errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
                errmsg("cannot commit, because the bucket or a node is of another history than this cluster's log"),
                errhint("The database can still be read and dumped. \"tidemark status\" says how to go on."));
}

/* Whether it stores nothing for the client but by its own transaction's commit. Others, as ALTER SYSTEM, may act without one. */
static bool may_run_on_a_fork(Node *statement)
{
    switch (nodeTag(statement)) {
    case T_TransactionStmt:
        /* Only a rollback frees a prepared transaction's locks for a dump. */
        return ((TransactionStmt *) statement)->kind != TRANS_STMT_COMMIT_PREPARED;
    case T_CallStmt:
    case T_CheckPointStmt:
    case T_ClosePortalStmt:
    case T_ConstraintsSetStmt:
    case T_CopyStmt:
    case T_DeallocateStmt:
    case T_DeclareCursorStmt:
    case T_DiscardStmt:
    case T_DoStmt:
    case T_ExecuteStmt:
    case T_ExplainStmt:
    case T_FetchStmt:
    case T_ListenStmt:
    case T_LoadStmt:
    case T_LockStmt:
    case T_NotifyStmt:
    case T_PrepareStmt:
    case T_UnlistenStmt:
    case T_VacuumStmt:
    case T_VariableSetStmt:
    case T_VariableShowStmt:
        return true;
    default:
        return false;
    }
}

/*
 * The gate waits for the log that is written. So a commit must write its record before it becomes
 * visible, whatever synchronous_commit says, and also if it logged nothing else, as NOTIFY does.
 */
static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    if ((event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE) && TransactionIdIsValid(GetTopTransactionIdIfAny()))
        refuse_on_a_fork();

    /* Also without an id: NOTIFY takes one after this callback. */
    if (event == XACT_EVENT_PRE_COMMIT) {
        ForceSyncCommit();
        recover_free_space();
        drop_orphans_if_autovacuum();
    }

    if (event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE) {
        check_invalidations();
        stops_before_commit();
    } else {
        released_subtransactions = 0;
    }

    if (event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE || event == XACT_EVENT_ABORT) {
        sequences_note_used(has_set_sequence);
        has_set_sequence = false;
    }

    /* Rows with an identity column's values may be waiting to leave with the reply to ROLLBACK. */
    if (event == XACT_EVENT_ABORT && TransactionIdIsValid(GetTopTransactionIdIfAny()))
        gate_note_sequence();
    if (event == XACT_EVENT_COMMIT && TransactionIdIsValid(GetTopTransactionIdIfAny()))
        gate_note_commit();

    /* A prepared transaction's record is written between this event and the next. */
    if (is_preparing != (event == XACT_EVENT_PRE_PREPARE)) {
        is_preparing = !is_preparing;
        channel->preparing += is_preparing ? 1 : -1;
    }
}

/* As pageinspect's do, which can so show a sequence's value. */
static bool may_read_raw_pages(Oid function)
{
    return function >= FirstNormalObjectId && superuser() &&
           GetSysCacheOid1(PROCOID, Anum_pg_proc_prolang, ObjectIdGetDatum(function)) == ClanguageId;
}

/* The built-in function that this one is, under whatever name. */
static Oid builtin_behind(Oid function)
{
    HeapTuple row = function < FirstNormalObjectId ? NULL : SearchSysCache1(PROCOID, function);
    bool is_null;

    if (row == NULL)
        return function;
    if (((Form_pg_proc) GETSTRUCT(row))->prolang == INTERNALlanguageId) {
        char *name = TextDatumGetCString(SysCacheGetAttr(PROCOID, row, Anum_pg_proc_prosrc, &is_null));

        function = fmgr_internal_function(name);
        pfree(name);
    }
    ReleaseSysCache(row);
    return function;
}

static bool sets_sequence(Oid function)
{
    const Oid builtin = builtin_behind(function);

    return builtin == F_SETVAL_REGCLASS_INT8 || builtin == F_SETVAL_REGCLASS_INT8_BOOL;
}

static void on_object_access(ObjectAccessType access, Oid class, Oid object, int part, void *argument)
{
    if (next_access_hook)
        next_access_hook(access, class, object, part, argument);
    if (access == OAT_POST_CREATE && class == RelationRelationId && part == 0)
        methods_check_new(object);
    if (access != OAT_FUNCTION_EXECUTE)
        return;
    session_note_function(object);
    early_note_function(object);
    moments_note_function(object);
    /* Whether an INSERT succeeds shows it, with no row version to tell. */
    if (sets_sequence(object))
        endings_announce_to_all();
    if (!channel->read_only && may_read_raw_pages(object))
        gate_note_sequence();
    switch (object) {
    case F_NEXTVAL:
    case F_CURRVAL:
    case F_LASTVAL:
    case F_PG_SEQUENCE_LAST_VALUE:
#ifdef F_PG_GET_SEQUENCE_DATA
    case F_PG_GET_SEQUENCE_DATA:
#endif
        gate_note_sequence();
        break;
    case F_SETVAL_REGCLASS_INT8_BOOL:
        has_set_sequence = true;
        break;
    case F_LO_EXPORT:
        refuse("lo_export on the server", NO_SERVER_FILES);
    case F_PG_BACKUP_START:
        refuse("base backups", "The primary's files hold no data. Use pg_dump.");
    case F_PG_CREATE_PHYSICAL_REPLICATION_SLOT:
    case F_PG_REPLICATION_ORIGIN_CREATE:
        refuse("physical replication slots and origins", NO_REPLICATION);
    case F_PG_CREATE_LOGICAL_REPLICATION_SLOT:
        if (!XLogLogicalInfoActive())
            refuse("logical replication slots under wal_level = replica", HOW_TO_STREAM);
        break;
    case F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_TEXT:
    case F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_BYTEA:
        if (!superuser() && !XLogLogicalInfoActive())
            refuse("logical messages, except from a superuser",
                   "Nothing here decodes them, and every commit would wait for a large one.");
        break;
    case F_PG_PROMOTE:
        refuse("promotion", "The safekeepers choose the primary.");
    }
}

/* Text and bytea are stored alike, so this serves for both forms. */
static Datum emit_bounded_message(PG_FUNCTION_ARGS)
{
    const int mb_max = superuser() ? MESSAGE_MB_MAX : USERS_MESSAGE_MB_MAX;

    room_require();
    if (toast_raw_datum_size(PG_GETARG_DATUM(1)) + toast_raw_datum_size(PG_GETARG_DATUM(2)) > (Size) mb_max << 20)
        ereport(ERROR, errcode(ERRCODE_PROGRAM_LIMIT_EXCEEDED),
                errmsg("a logical message and its prefix can have at most %d MB", mb_max));
    return pg_logical_emit_message_bytea(fcinfo);
}

/* If its record just fills a segment, PostgreSQL notes an end beyond the next one's header, to which no flush can come. */
static Datum switch_segment(PG_FUNCTION_ARGS)
{
    Datum result = pg_switch_wal(fcinfo);
    XLogRecPtr end = ring_flush();

    XactLastRecEnd = Min(XactLastRecEnd, end);
    return result;
}

/* For an entry in one of PostgreSQL's constant tables of functions. */
void make_writable(void *entry)
{
    if (mprotect((void *) TYPEALIGN_DOWN(getpagesize(), entry), getpagesize(), PROT_READ | PROT_WRITE) < 0)
        elog(FATAL, "cannot replace a function in one of PostgreSQL's tables: %m");
}

/* No hook sees the arguments of a built-in function. Every call finds it in this table, under whatever name. */
void replace_builtin(Oid function, PGFunction replacement)
{
    PGFunction *entry = (PGFunction *) &fmgr_builtins[fmgr_builtin_oid_index[function]].func;
    MemoryContext outer = MemoryContextSwitchTo(TopMemoryContext);

    make_writable(entry);
    *entry = replacement;
    replaced_builtins = lappend_oid(replaced_builtins, function);
    MemoryContextSwitchTo(outer);
}

/* Compiled expressions pass that table by, unless the function is said to need a hook. */
static bool on_lookup(Oid function)
{
    return list_member_oid(replaced_builtins, builtin_behind(function)) ||
           (next_lookup_hook != NULL && next_lookup_hook(function));
}

static bool creates_extension(Node *statement, const char *name)
{
    return IsA(statement, CreateExtensionStmt) && strcmp(((CreateExtensionStmt *) statement)->extname, name) == 0;
}

static bool chooses_database_oid(Node *statement)
{
    ListCell *cell;

    foreach (cell, IsA(statement, CreatedbStmt) ? ((CreatedbStmt *) statement)->options : NIL)
        if (strcmp(lfirst_node(DefElem, cell)->defname, "oid") == 0)
            return true;
    return false;
}

static void refuse_if_unsafe(Node *statement)
{
    if (IsA(statement, CreateTableSpaceStmt))
        refuse("tablespaces", "A directory of this primary would not be there after a failover.");
    if (IsA(statement, CreateSubscriptionStmt))
        refuse("subscriptions", "Their progress would not survive a failover.");
    if (IS_18 && IsA(statement, CreateEventTrigStmt) && strcmp(((CreateEventTrigStmt *) statement)->eventname, "login") == 0)
        refuse("login triggers", "They would also run in the backends that the gateway opens for its pool.");
    if (IsA(statement, CopyStmt) && !((CopyStmt *) statement)->is_from && ((CopyStmt *) statement)->filename)
        refuse("COPY to a file or program on the server", NO_SERVER_FILES);
    if (creates_extension(statement, "adminpack"))
        refuse("adminpack", "The files that it writes would not be there after a failover.");
    if (creates_extension(statement, "pg_walinspect"))
        refuse("pg_walinspect", "The primary keeps no log. Run pg_waldump on a safekeeper's directory.");
    if (chooses_database_oid(statement) && !superuser())
        refuse("choosing a database's OID, except by a superuser",
               "It could take the place of a dropped database at old positions.");
    if (IsA(statement, AlterSystemStmt))
        PreventCommandDuringRecovery("ALTER SYSTEM");
}

/*
 * The wal_log strategy leaves each page's free space out of the log, and a BRIN index keeps its
 * range map there. Once such a page was evicted, searches could miss rows.
 */
static PlannedStmt *with_file_copy(const PlannedStmt *original)
{
    PlannedStmt *plan = copyObjectImpl(original);
    CreatedbStmt *statement = castNode(CreatedbStmt, plan->utilityStmt);
    Node *file_copy = (Node *) makeString("file_copy");
    ListCell *cell;

    foreach (cell, statement->options) {
        DefElem *option = lfirst(cell);

        if (strcmp(option->defname, "strategy") != 0)
            continue;
        if (option->arg == NULL || pg_strcasecmp(defGetString(option), "wal_log") == 0)
            option->arg = file_copy;
        return plan;
    }
    statement->options = lappend(statement->options, makeDefElem("strategy", file_copy, -1));
    return plan;
}

static bool discards_sequences(Node *statement)
{
    DiscardStmt *discard = IsA(statement, DiscardStmt) ? (DiscardStmt *) statement : NULL;

    return discard != NULL && (discard->target == DISCARD_ALL || discard->target == DISCARD_SEQUENCES);
}

static bool commits_prepared(Node *statement)
{
    return IsA(statement, TransactionStmt) && ((TransactionStmt *) statement)->kind == TRANS_STMT_COMMIT_PREPARED;
}

/* Unlike any other abort, a prepared transaction's is not the same as its loss. */
bool ends_prepared(Node *statement)
{
    return commits_prepared(statement) ||
           (IsA(statement, TransactionStmt) && ((TransactionStmt *) statement)->kind == TRANS_STMT_ROLLBACK_PREPARED);
}

/* Requests wait for the note, so it must go before an error is sent to a client that may not read it. */
static void commit_prepared(PlannedStmt *plan, const char *text, bool read_only_tree, ProcessUtilityContext context,
                            ParamListInfo parameters, QueryEnvironment *environment, DestReceiver *destination,
                            QueryCompletion *completion)
{
    PG_TRY();
    {
        stragglers_begin_commit(true);
        next_utility_hook(plan, text, read_only_tree, context, parameters, environment, destination, completion);
    }
    PG_CATCH();
    {
        stragglers_end_commit();
        PG_RE_THROW();
    }
    PG_END_TRY();
    stragglers_end_commit();
}

static bool vacuums_database(Node *statement)
{
    return IsA(statement, VacuumStmt) && ((VacuumStmt *) statement)->is_vacuumcmd && ((VacuumStmt *) statement)->rels == NIL;
}

static void on_utility(PlannedStmt *plan, const char *text, bool read_only_tree, ProcessUtilityContext context,
                       ParamListInfo parameters, QueryEnvironment *environment, DestReceiver *destination,
                       QueryCompletion *completion)
{
    Node *const statement = plan->utilityStmt;
    bool alters_system = IsA(plan->utilityStmt, AlterSystemStmt);
    bool resets_sequences = discards_sequences(plan->utilityStmt);

    early_note_utility(plan->utilityStmt);
    session_note_utility(plan->utilityStmt);
    refuse_if_unsafe(plan->utilityStmt);
    if (!may_run_on_a_fork(plan->utilityStmt))
        refuse_on_a_fork();
    room_admit_utility(statement, !may_run_on_a_fork(statement), context == PROCESS_UTILITY_TOPLEVEL);
    rewrites_note_utility(plan->utilityStmt);
    withdrawals_note_utility(plan->utilityStmt);
    overwrites_note_utility(plan->utilityStmt);
    offload_note_utility(plan->utilityStmt, text);
    stamps_note_utility(plan->utilityStmt);
    horizon_note_utility(plan->utilityStmt);
    if (IsA(plan->utilityStmt, CreatedbStmt))
        plan = with_file_copy(plan);
    if (alters_system)
        plan = datestyle_complete(plan);
    if (IsA(plan->utilityStmt, NotifyStmt))
        plan = notifications_label(plan);
    if (vacuums_database(plan->utilityStmt) && context == PROCESS_UTILITY_TOPLEVEL && !IsTransactionBlock())
        drop_orphans();
    /* It may make PostgreSQL forget which file a sequence had, or that it was used. */
    if (IsTransactionState())
        sequences_note_used(has_set_sequence);
    if (ends_prepared(plan->utilityStmt))
        endings_announce_to_all();
    (commits_prepared(plan->utilityStmt) ? commit_prepared : next_utility_hook)(plan, text, read_only_tree, context, parameters,
                                                                                environment, destination, completion);
    room_note_utility_end(statement);
    session_note_utility_end(plan->utilityStmt);
    offload_note_utility_end(text, context == PROCESS_UTILITY_SUBCOMMAND);
    overwrites_note_utility_end(plan->utilityStmt, context == PROCESS_UTILITY_SUBCOMMAND);
    if (resets_sequences)
        sequences_discard();
    if (IsA(plan->utilityStmt, CreatedbStmt))
        sequences_mark_copies(plan->utilityStmt);
    if (alters_system)
        reloads_note_alter_system();
}

/* COPY and file_fdw run programs through here. The one exception lists collations. */
FILE *popen(const char *command, const char *mode)
{
    if (strcmp(command, "locale -a") != 0)
        refuse("running programs on the server", NO_SERVER_FILES);
    return REAL(popen)(command, mode);
}

void hooks_init(void)
{
    replace_builtin(F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_TEXT, emit_bounded_message);
    replace_builtin(F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_BYTEA, emit_bounded_message);
    replace_builtin(F_PG_SWITCH_WAL, switch_segment);
    next_lookup_hook = needs_fmgr_hook;
    needs_fmgr_hook = on_lookup;
    RegisterXactCallback(on_transaction_event, NULL);
    RegisterSubXactCallback(on_subtransaction_event, NULL);
    next_utility_hook = ProcessUtility_hook ? ProcessUtility_hook : standard_ProcessUtility;
    ProcessUtility_hook = on_utility;
    next_access_hook = object_access_hook;
    object_access_hook = on_object_access;
}
