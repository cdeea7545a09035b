/*
 * Keeps users' code from running as the superuser in the sessions of the `tidemark` command.
 *
 * A search path is not enough. The planner calls what an index or a statistics object names, a
 * literal is checked by its domain, and COPY evaluates constraints and generated columns, all as
 * whoever runs the statement. SET ROLE is no cure either, since the code can undo it. So a user's
 * function runs as its owner, and scans are planned and rows loaded and checked as the table's
 * owner, under the restrictions with which PostgreSQL builds an index.
 *
 * A user's expression can also name another's function, such as pg_read_file, in a domain or an
 * argument's default. No definition, plan or COPY TO needs one that reads or changes anything, so
 * there they are refused. A function may be declared immutable and read a table all the same, so
 * there it is held to its word. So is every function that a superuser's table calls on its rows,
 * whatever it declares: the table may once have been a user's partition, and have kept its checks.
 */
#include "shim.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/parallel.h"
#include "access/table.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_class.h"
#include "catalog/pg_database.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_inherits.h"
#include "catalog/pg_language.h"
#include "catalog/pg_operator.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "commands/dbcommands.h"
#include "commands/event_trigger.h"
#include "commands/extension.h"
#include "commands/trigger.h"
#include "executor/executor.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/plancat.h"
#include "optimizer/planner.h"
#include "parser/parse_type.h"
#include "tcop/pquery.h"
#include "tcop/tcopprot.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"

/* As in the import crate's draft.rs. */
#define DRAFT_PREFIX "tidemark_import_"
/* As in its follow/progress.rs. */
#define FOLLOWERS_EVENT_TRIGGER "tidemark_import"

typedef struct Caller {
    Oid user;
    int context;
    int settings_level;
} Caller;

static needs_fmgr_hook_type next_lookup_hook;
static fmgr_hook_type next_call_hook;
static ProcessUtility_hook_type next_utility_hook;
static ExecutorCheckPerms_hook_type next_permissions_hook;
static object_access_hook_type next_access_hook;
static get_relation_info_hook_type next_relation_hook;
static planner_hook_type next_planner_hook;

/* Within a guarded statement or call, where users' code may have changed application_name. */
static bool is_inside;
/* Within a guarded statement that has no rows to check. */
static bool is_defining;
/* Within a user's function that such a statement has called as the superuser. */
static bool is_folding;
/* Within a guarded statement that checks rows as the superuser, but in no function. */
static bool is_checking;
/* Within the planning of tables that have one owner, who has written what they name. */
static bool is_author_known;
/* Within this function, which must act as an immutable one: it has its owner's rights, though anyone may have written the call. */
static Oid held;
static PGFunction next_body;
/* Of a COPY FROM whose permissions are yet to be checked. */
static Caller *loader;
static bool is_passing_row_security;

static bool is_command(const char *application)
{
    /* For any other role, running as a function's owner would be a gain. */
    return application && strcmp(application, OPERATOR_APPLICATION) == 0 && IsNormalProcessingMode() &&
           IsTransactionState() && superuser_arg(GetAuthenticatedUserId());
}

static bool is_guarded(void)
{
    return is_inside || is_command(application_name);
}

static Oid owner_of(int cache, AttrNumber column, Oid object)
{
    HeapTuple row = SearchSysCache1(cache, object);
    bool is_null;
    Oid owner;

    if (!row)
        elog(ERROR, "cache lookup failed for object %u", object);
    owner = DatumGetObjectId(SysCacheGetAttr(cache, row, column, &is_null));
    ReleaseSysCache(row);
    return owner;
}

static Oid function_owner(Oid function)
{
    return owner_of(PROCOID, Anum_pg_proc_proowner, function);
}

/* Leaves `caller` as it is if nothing changes. After an error, the transaction's end undoes it. */
static void become(Oid owner, Caller *caller)
{
    if (superuser_arg(owner) || (InSecurityRestrictedOperation() && !superuser()))
        return;
    GetUserIdAndSecContext(&caller->user, &caller->context);
    SetUserIdAndSecContext(owner, caller->context | SECURITY_LOCAL_USERID_CHANGE | SECURITY_RESTRICTED_OPERATION);
    caller->settings_level = NewGUCNestLevel();
}

static void return_to(const Caller *caller)
{
    if (!OidIsValid(caller->user))
        return;
    AtEOXact_GUC(false, caller->settings_level);
    SetUserIdAndSecContext(caller->user, caller->context);
}

static bool is_users(Oid function)
{
    return function >= FirstNormalObjectId && !superuser_arg(function_owner(function));
}

static FormData_pg_proc definition_of(Oid function)
{
    HeapTuple row = SearchSysCache1(PROCOID, function);
    FormData_pg_proc definition = {0};

    if (!row)
        elog(ERROR, "cache lookup failed for function %u", function);
    memcpy(&definition, GETSTRUCT(row), offsetof(FormData_pg_proc, proargtypes));
    ReleaseSysCache(row);
    return definition;
}

static bool is_compiled(Oid function)
{
    Oid language = definition_of(function).prolang;

    return function < FirstNormalObjectId || language == ClanguageId || language == INTERNALlanguageId;
}

/* Nothing checks that of a function that is not compiled. */
static bool claims_to_be_immutable(Oid function)
{
    return !is_compiled(function) && func_volatile(function) == PROVOLATILE_IMMUTABLE;
}

/* Whether what is evaluated now has the superuser's rights, and may be anyone's. */
static bool is_author_unknown(void)
{
    return is_defining && !is_author_known && !creating_extension && !InSecurityRestrictedOperation();
}

static bool is_to_be_held(Oid function)
{
    /* A trigger that fires while rows are loaded is an extension's. */
    if (is_checking)
        return !is_compiled(function) && get_func_rettype(function) != TRIGGEROID;
    return is_author_unknown() && claims_to_be_immutable(function);
}

static const char *held_function(void)
{
    return psprintf(is_defining ? "%s, which is declared immutable" : "%s, which a superuser's table calls on its rows",
                    get_func_name(held));
}

static Node *defaults_of(Oid function)
{
    HeapTuple row = SearchSysCacheCopy1(PROCOID, function);
    bool is_null = true;
    Datum defaults = row ? SysCacheGetAttr(PROCOID, row, Anum_pg_proc_proargdefaults, &is_null) : 0;

    return is_null ? NULL : stringToNode(TextDatumGetCString(defaults));
}

/* Whether a function with defaults, of a user other than `owner`, names it or an operator that stands for it. */
static bool is_in_anothers_default(Oid class, Oid object, Oid owner)
{
    Relation dependencies = table_open(DependRelationId, AccessShareLock);
    ScanKeyData keys[2];
    SysScanDesc scan;
    HeapTuple row;
    bool is_named = false;

    ScanKeyInit(&keys[0], Anum_pg_depend_refclassid, BTEqualStrategyNumber, F_OIDEQ, class);
    ScanKeyInit(&keys[1], Anum_pg_depend_refobjid, BTEqualStrategyNumber, F_OIDEQ, object);
    scan = systable_beginscan(dependencies, DependReferenceIndexId, true, NULL, lengthof(keys), keys);
    while (!is_named && (row = systable_getnext(scan))) {
        Form_pg_depend it = (Form_pg_depend) GETSTRUCT(row);

        if (it->classid == ProcedureRelationId)
            is_named = is_users(it->objid) && function_owner(it->objid) != owner && defaults_of(it->objid);
        else if (it->classid == OperatorRelationId && class == ProcedureRelationId)
            is_named = is_in_anothers_default(OperatorRelationId, it->objid, owner) ||
                       is_in_anothers_default(OperatorRelationId, get_negator(it->objid), owner);
    }
    systable_endscan(scan);
    table_close(dependencies, AccessShareLock);
    return is_named;
}

/* The planner folds a default before any hook hears of the function that it belongs to. */
static bool may_be_folded_for_another(Oid function)
{
    return !is_compiled(function) && superuser() &&
           is_in_anothers_default(ProcedureRelationId, function, function_owner(function));
}

static bool is_to_be_watched(Oid function)
{
    return is_users(function) || is_to_be_held(function) || (is_checking && !is_compiled(function));
}

/* A function that is hooked is not inlined either. */
static bool on_lookup(Oid function)
{
    return (next_lookup_hook && next_lookup_hook(function)) ||
           (is_guarded() && (is_to_be_watched(function) || may_be_folded_for_another(function)));
}

static Datum call_as_owner(PG_FUNCTION_ARGS)
{
    PGFunction body = next_body;
    bool was_inside = is_inside, was_folding = is_folding, was_checking = is_checking;
    Oid was_held = held;
    Caller caller = {0};
    volatile Datum result = 0;

    fcinfo->flinfo->fn_addr = body;
    if (is_to_be_held(fcinfo->flinfo->fn_oid))
        held = fcinfo->flinfo->fn_oid;
    is_folding |= is_defining && !InSecurityRestrictedOperation();
    become(function_owner(fcinfo->flinfo->fn_oid), &caller);
    is_inside = true;
    is_checking = false;
    PG_TRY();
    {
        result = body(fcinfo);
    }
    PG_FINALLY();
    {
        is_inside = was_inside;
        is_folding = was_folding;
        is_checking = was_checking;
        held = was_held;
    }
    PG_END_TRY();
    return_to(&caller);
    return result;
}

/* The hook's events do not nest with the function's own SET and SECURITY DEFINER, but its body does. */
static void on_call(FmgrHookEventType event, FmgrInfo *function, Datum *private)
{
    if (next_call_hook)
        next_call_hook(event, function, private);
    if (event != FHET_START || function->fn_addr == call_as_owner)
        return;
    /* Its SET clause is in force already, and may have changed the name that the session logged in with. */
    if ((is_guarded() || is_command(GetConfigOptionResetString("application_name"))) &&
        is_to_be_watched(function->fn_oid)) {
        next_body = function->fn_addr;
        function->fn_addr = call_as_owner;
    }
}

/* Whether it may have an effect, or read any table, with its caller's privileges or its owner's. */
static bool is_powerful(Oid function)
{
    FormData_pg_proc it = definition_of(function);

    /* An event trigger may number its rows. */
    if (function == F_RANDOM || function == F_GEN_RANDOM_UUID || function == F_CLOCK_TIMESTAMP || function == F_NEXTVAL)
        return false;
    if (it.provolatile != PROVOLATILE_STABLE)
        return it.provolatile == PROVOLATILE_VOLATILE;
    if (function >= FirstNormalObjectId && it.prolang != ClanguageId)
        return true;
    return strstr(NameStr(it.proname), "_to_xml") || strstr(NameStr(it.proname), "pg_stat_get_");
}

static bool has_trusted_language(Oid function)
{
    HeapTuple language = SearchSysCacheCopy1(LANGOID, definition_of(function).prolang);

    return language && ((Form_pg_language) GETSTRUCT(language))->lanpltrusted;
}

/* Whether only its grants keep an ordinary role from doing more by it than by itself. */
static bool lends_rights(Oid function)
{
    return function >= FirstNormalObjectId &&
           (definition_of(function).prosecdef ||
            (!has_trusted_language(function) && (is_powerful(function) || !is_compiled(function))));
}

/* Whether it may read or change something where no hook sees it. */
static bool cannot_be_held(Oid function)
{
    return is_compiled(function) ? is_powerful(function) || function == F_NEXTVAL : !has_trusted_language(function);
}

static void refuse_call(Oid function, const char *how)
{
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg("something that is stored in this database would call %s %s", get_func_name(function), how));
}

/* `author` points to the user who wrote the call, if that is known. */
static bool refuse_if_powerful(Oid function, void *author)
{
    if (is_powerful(function) && !(author && function_owner(function) == *(Oid *) author))
        refuse_call(function, is_users(function) ? "with its owner's rights" : "as the superuser");
    return false;
}

static bool refuse_powerful_calls(Node *expression, void *author)
{
    return expression && (check_functions_in_node(expression, refuse_if_powerful, author) ||
                          expression_tree_walker(expression, refuse_powerful_calls, author));
}

/* They are evaluated as the caller, which may be a check or a function of the superuser's. */
static void refuse_powerful_defaults(Oid function)
{
    Oid author = function_owner(function);

    refuse_powerful_calls(defaults_of(function), &author);
}

/* What runs while a statement is parsed or planned is none of its own: a literal's domain, or what an index names. */
static bool is_preparing(void)
{
    return ActivePortal == NULL && debug_query_string != NULL && !IsParallelWorker();
}

static bool is_draft(Oid database)
{
    const char *name = get_database_name(database);

    return name && strncmp(name, DRAFT_PREFIX, strlen(DRAFT_PREFIX)) == 0;
}

/* Triggers keep a copy read-only while it follows its source, but sequences and large objects have none. */
static void refuse_write_to_follower(Oid function)
{
    bool writes = function == F_NEXTVAL || function == F_SETVAL_REGCLASS_INT8 || function == F_SETVAL_REGCLASS_INT8_BOOL ||
                  function == F_LO_CREAT || function == F_LO_CREATE || function == F_LO_FROM_BYTEA ||
                  function == F_LO_IMPORT_TEXT || function == F_LO_IMPORT_TEXT_OID;

    if (writes && SessionReplicationRole != SESSION_REPLICATION_ROLE_REPLICA &&
        OidIsValid(get_event_trigger_oid(FOLLOWERS_EVENT_TRIGGER, true)))
        ereport(ERROR, errcode(ERRCODE_READ_ONLY_SQL_TRANSACTION),
                errmsg("this database follows another, and is read-only until \"tidemark cutover\""));
}

/* COPY FROM refuses an owner whom row security binds. It asks just after the permissions, before any function runs. */
static void pass_row_security(bool passes)
{
    Oid user;
    int context;

    GetUserIdAndSecContext(&user, &context);
    SetUserIdAndSecContext(user, passes ? context | SECURITY_NOFORCE_RLS : context & ~SECURITY_NOFORCE_RLS);
    is_passing_row_security = passes;
}

static void on_access(ObjectAccessType access, Oid class, Oid object, int part, void *argument)
{
    if (next_access_hook)
        next_access_hook(access, class, object, part, argument);
    /* Or its owner could lift its connection limit, and lay traps in it. */
    if (access == OAT_POST_ALTER && class == DatabaseRelationId && !superuser() && is_draft(object))
        ereport(ERROR, errcode(ERRCODE_OBJECT_IN_USE), errmsg("this database is being imported"));
    if (access == OAT_FUNCTION_EXECUTE)
        refuse_write_to_follower(object);
    if (access != OAT_FUNCTION_EXECUTE || !is_guarded())
        return;
    if (is_passing_row_security)
        pass_row_security(false);
    /* A dump's grants come after its definitions, and until then everyone may call every function. */
    if (is_defining && (is_folding || !InSecurityRestrictedOperation()) && !creating_extension &&
        lends_rights(object) && is_draft(MyDatabaseId))
        refuse_call(object, "whatever its grants say");
    if (OidIsValid(held) && cannot_be_held(object))
        refuse_call(object, psprintf("through %s", held_function()));
    if (is_checking && cannot_be_held(object))
        refuse_call(object, "as the superuser");
    if (!superuser())
        return;
    if (is_users(object))
        refuse_powerful_defaults(object);
    if (claims_to_be_immutable(object) && !is_author_unknown() && may_be_folded_for_another(object))
        refuse_call(object, "with its owner's rights, for another's default");
    if ((is_defining || is_preparing()) && !creating_extension && !InSecurityRestrictedOperation())
        refuse_if_powerful(object, NULL);
}

/*
 * An estimator calls an operator's function on the statistics, or its commutator's or negator's, and no
 * hook sees that. The commands' own statements have no user's operator, but an index's predicate may.
 */
static void on_relation(PlannerInfo *planner, Oid relation, bool is_parent, RelOptInfo *known)
{
    ListCell *cell;

    if (next_relation_hook)
        next_relation_hook(planner, relation, is_parent, known);
    foreach (cell, known->indexlist) {
        if (lfirst_node(IndexOptInfo, cell)->indpred != NIL && is_guarded())
            known->indexlist = foreach_delete_current(known->indexlist, cell);
    }
}

/* Of the tables that it scans. All superusers count as one. */
static List *owners_in(Query *query)
{
    List *owners = NIL;
    ListCell *named, *scanned;

    foreach (named, query->rtable) {
        RangeTblEntry *entry = lfirst(named);

        if (entry->rtekind != RTE_RELATION)
            continue;
        foreach (scanned, entry->inh ? find_all_inheritors(entry->relid, entry->rellockmode, NULL) : list_make1_oid(entry->relid)) {
            Oid owner = owner_of(RELOID, Anum_pg_class_relowner, lfirst_oid(scanned));

            owners = list_append_unique_oid(owners, superuser_arg(owner) ? GetUserId() : owner);
        }
    }
    return owners;
}

/*
 * The planner evaluates what indexes and statistics objects name, and the table's owner has written those.
 * Several owners' are held to their word in a definition, and elsewhere run as a role that has nothing.
 */
static PlannedStmt *on_plan(Query *query, const char *text, int options, ParamListInfo parameters)
{
    List *owners = is_guarded() && superuser() ? owners_in(query) : NIL;
    bool was_author_known = is_author_known;
    Caller caller = {0};
    PlannedStmt *volatile plan = NULL;

    if (list_length(owners) == 1) {
        become(linitial_oid(owners), &caller);
        is_author_known = true;
    } else if (owners != NIL && !is_author_unknown())
        become(ROLE_PG_CHECKPOINT, &caller);
    PG_TRY();
    {
        plan = (next_planner_hook ? next_planner_hook : standard_planner)(query, text, options, parameters);
    }
    PG_FINALLY();
    {
        is_author_known = was_author_known;
    }
    PG_END_TRY();
    return_to(&caller);
    return plan;
}

static void refuse_tables(List *range_table)
{
    ListCell *cell;

    foreach (cell, range_table) {
        RangeTblEntry *entry = lfirst(cell);

        if (names_relation(entry))
            ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
                    errmsg("permission denied for table %s to %s", get_rel_name(entry->relid), held_function()));
    }
}

/* Only now, since an owner may have given up the right to insert. */
static bool on_permissions(PERMISSIONS_PARAMETERS)
{
    Caller *caller = loader;

    loader = NULL;
    if (OidIsValid(held))
        refuse_tables(range_table);
    if (next_permissions_hook && !next_permissions_hook(PERMISSIONS_ARGUMENTS))
        return false;
    if (caller)
        become(owner_of(RELOID, Anum_pg_class_relowner, linitial_node(RangeTblEntry, range_table)->relid), caller);
    if (caller && OidIsValid(caller->user)) {
        is_checking = false;
        pass_row_security(true);
    }
    return true;
}

static bool is_validated_check(Node *constraint)
{
    return ((Constraint *) constraint)->contype == CONSTR_CHECK && !((Constraint *) constraint)->skip_validation;
}

/* Of the table or domain whose rows this statement checks, if it does. */
static Oid checked_owner(Node *statement)
{
    if (IsA(statement, AlterTableStmt)) {
        AlterTableStmt *alter = (AlterTableStmt *) statement;
        AlterTableCmd *first = linitial_node(AlterTableCmd, alter->cmds);

        if (first->subtype == AT_AddConstraint && is_validated_check(first->def))
            return owner_of(RELOID, Anum_pg_class_relowner, RangeVarGetRelid(alter->relation, NoLock, false));
    } else if (IsA(statement, AlterDomainStmt)) {
        AlterDomainStmt *alter = (AlterDomainStmt *) statement;

        if (alter->subtype == 'C' && is_validated_check(alter->def))
            return owner_of(TYPEOID, Anum_pg_type_typowner, typenameTypeId(NULL, makeTypeNameFromNameList(alter->typeName)));
    }
    return InvalidOid;
}

static void on_utility(PlannedStmt *plan, const char *text, bool is_read_only, ProcessUtilityContext context,
                       ParamListInfo parameters, QueryEnvironment *environment, DestReceiver *receiver,
                       QueryCompletion *completion)
{
    Node *statement = plan->utilityStmt;
    ProcessUtility_hook_type next = next_utility_hook ? next_utility_hook : standard_ProcessUtility;
    bool was_inside = is_inside, was_defining = is_defining, was_checking = is_checking;
    Caller caller = {0};
    Oid checker;

    if (IsA(statement, TransactionStmt) || !is_guarded()) {
        next(plan, text, is_read_only, context, parameters, environment, receiver, completion);
        return;
    }
    /* Or it could lay a trap for the superuser's next statement. */
    if (context != PROCESS_UTILITY_SUBCOMMAND && (OidIsValid(held) || (InSecurityRestrictedOperation() && !superuser())) &&
        !IsA(statement, VariableSetStmt) && !IsA(statement, VariableShowStmt))
        ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
                errmsg("%s cannot run %s in a session of the tidemark command",
                       OidIsValid(held) ? get_func_name(held) : "a user's function", CreateCommandName(statement)));
    checker = checked_owner(statement);
    if (OidIsValid(checker))
        become(checker, &caller);
    loader = IsA(statement, CopyStmt) && ((CopyStmt *) statement)->is_from ? &caller : NULL;
    if (!was_inside) {
        is_defining = loader == NULL && !OidIsValid(checker);
        is_checking = !is_defining && superuser();
    }
    is_inside = true;
    PG_TRY();
    {
        next(plan, text, is_read_only, context, parameters, environment, receiver, completion);
    }
    PG_FINALLY();
    {
        is_inside = was_inside;
        is_defining = was_defining;
        is_checking = was_checking;
        loader = NULL;
        is_passing_row_security = false;
    }
    PG_END_TRY();
    return_to(&caller);
}

void operator_init(void)
{
    next_lookup_hook = needs_fmgr_hook;
    needs_fmgr_hook = on_lookup;
    next_call_hook = fmgr_hook;
    fmgr_hook = on_call;
    next_utility_hook = ProcessUtility_hook;
    ProcessUtility_hook = on_utility;
    next_permissions_hook = ExecutorCheckPerms_hook;
    ExecutorCheckPerms_hook = on_permissions;
    next_access_hook = object_access_hook;
    object_access_hook = on_access;
    next_relation_hook = get_relation_info_hook;
    get_relation_info_hook = on_relation;
    next_planner_hook = planner_hook;
    planner_hook = on_plan;
}
