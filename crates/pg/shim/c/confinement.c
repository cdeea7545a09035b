/*
 * Confines the PostgreSQL that answers for a query node. A session reads only the system catalogs, until
 * the node opens users' tables and functions to it.
 *
 * It has an old position's privileges and runs on the query node's machine. A user's operator, cast,
 * domain or overloaded name can make it call anything, so the text of a query cannot tell what is safe.
 * Clients' text arrives only as one prepared query, so any other top-level statement is the node's own.
 */
#include "shim.h"

#include <sys/resource.h>

#include "access/htup_details.h"
#include "access/sysattr.h"
#include "access/transam.h"
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_class.h"
#include "catalog/pg_language.h"
#include "catalog/pg_largeobject.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_statistic.h"
#include "catalog/pg_statistic_ext_data.h"
#include "catalog/pg_type.h"
#include "catalog/pg_user_mapping.h"
#include "executor/executor.h"
#include "fmgr.h"
#include "optimizer/plancat.h"
#include "parser/analyze.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/formatting.h"
#include "utils/guc.h"
#include "utils/guc_tables.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/syscache.h"
#include "utils/timestamp.h"

#define NICENESS 10

/* How the names begin of functions that are volatile, but have no effect and read no data. */
static const char *const HARMLESS[] = {
    "array_sample",       "array_shuffle",          "bernoulli",     "clock_timestamp",  "gen_random_uuid",
    "pg_database_size",   "pg_indexes_size",        "pg_partition_", "pg_relation_size", "pg_table_size",
    "pg_tablespace_size", "pg_total_relation_size", "pg_sleep",      "random",           "system",
    "timeofday",          "uuidv",                  NULL,
};

/* The same for those that would describe this server, and not the cluster or the client's session. */
static const char *const SELF_DESCRIBING[] = {
    "current_query", "inet_client_",   "inet_server_", "pg_backend_", "pg_conf",     "pg_current_", "pg_cursor",
    "pg_is_in_",     "pg_postmaster_", "pg_prepared_", "pg_stat_",    "system_user", "txid_",       NULL,
};

static emit_log_hook_type next_log_hook;
static bool is_confined, has_landlock;
static object_access_hook_type next_access_hook;
static fmgr_hook_type next_call_hook;
static post_parse_analyze_hook_type next_analysis_hook;
static ProcessUtility_hook_type next_utility_hook;

static bool is_open, is_in_the_past, lacks_temporary_tables;
static TimestampTz statement_start;
/* In order: the relations and functions to which the role may have fewer rights today. */
static Oid *withdrawn;
static size_t withdrawn_count;

/* Of the first error that the primary would not have had. */
static int own_error_code;

static void pg_attribute_noreturn() refuse(const char *kind, const char *name)
{
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("%s %s%s is not supported on the analytic endpoint", kind, name,
                   is_open ? "" : " in a query on the system catalogs"));
}

static bool is_among(const char *name, const char *const *prefixes)
{
    for (; *prefixes; prefixes++) {
        if (strncmp(*prefixes, name, strlen(*prefixes)) == 0)
            return true;
    }
    return false;
}

static void check_not_withdrawn(Oid object, char *(*name_of)(Oid))
{
    if (withdrawn_count > 0 && bsearch(&object, withdrawn, withdrawn_count, sizeof(Oid), oid_cmp))
        ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
                errmsg("the row store cannot use \"%s\": its privileges may have changed since this position, or a "
                       "temporary table has its name",
                       name_of(object)));
}

static void check_relation(Oid relation)
{
    check_not_withdrawn(relation, get_rel_name);
    if (is_in_the_past)
        loans_check(relation);
}

/* Whatever reads a file, runs a query of the caller's or has an effect is volatile. */
static void check_builtin(Oid function)
{
    char *name = get_func_name(function);
    bool is_volatile = func_volatile(function) == PROVOLATILE_VOLATILE || declarations_came_volatile(function);

    if (is_among(name, SELF_DESCRIBING) || (is_open && function == F_PG_SHOW_ALL_SETTINGS) ||
        (lacks_temporary_tables && (function == F_TO_REGCLASS || function == F_PG_MY_TEMP_SCHEMA)) ||
        (is_volatile && !is_among(name, HARMLESS)))
        refuse("function", name);
    pfree(name);
}

/*
 * Such as the handler of an index's access method, or PostGIS's union of an index's keys, which takes (bytea, internal).
 * A query can give it only a null for that argument. Where the executor calls it, that must be the first, as in an aggregate.
 */
static bool takes_internal(Form_pg_proc function, bool is_in_query)
{
    for (int place = 0; place < Min(function->pronargs, is_in_query ? 1 : FUNC_MAX_ARGS); place++) {
        if (function->proargtypes.values[place] == INTERNALOID)
            return true;
    }
    return false;
}

static bool is_safe(HeapTuple row, bool is_in_query)
{
    Form_pg_proc function = (Form_pg_proc) GETSTRUCT(row);
    bool is_null;

    /* It has no code of its own, and each of its functions is checked. */
    if (function->prokind == PROKIND_AGGREGATE)
        return true;
    if (function->prolang == INTERNALlanguageId) {
        Oid builtin = fmgr_internal_function(TextDatumGetCString(SysCacheGetAttr(PROCOID, row, Anum_pg_proc_prosrc, &is_null)));

        if (OidIsValid(builtin))
            check_builtin(builtin);
        return OidIsValid(builtin);
    }
    if (function->prolang == ClanguageId)
        return takes_internal(function, is_in_query) ||
               (function->provolatile != PROVOLATILE_VOLATILE && (has_landlock || declarations_is_extensions(row)));
    return function->prolang == SQLlanguageId || strcmp(get_language_name(function->prolang, false), "plpgsql") == 0;
}

/*
 * No one hook hears of every call of a user's function, so all three make this check. For the catalogs, compiled
 * ones pass it, since a default's value is printed by its type's own function.
 */
static void check_users_function(Oid function, bool is_in_query)
{
    HeapTuple row = function < FirstNormalObjectId ? NULL : SearchSysCache1(PROCOID, function);

    if (row) {
        Oid language = ((Form_pg_proc) GETSTRUCT(row))->prolang;

        literals_note_language(language);
        check_not_withdrawn(function, get_func_name);
        if (!is_safe(row, is_in_query) || (!is_open && language != ClanguageId && language != INTERNALlanguageId))
            refuse("function", get_func_name(function));
        ReleaseSysCache(row);
    }
}

/* Hears of what the executor calls, aggregates too. */
static void on_object_access(ObjectAccessType access, Oid class, Oid object, int part, void *argument)
{
    next_access_hook(access, class, object, part, argument);
    if (access != OAT_FUNCTION_EXECUTE)
        return;
    if (object < FirstNormalObjectId)
        check_builtin(object);
    else if (!is_open)
        refuse("function", get_func_name(object));
    check_users_function(object, true);
}

/* Hears also of what the planner inlines or calls on statistics, and of the functions of types and indexes. */
static bool on_function_lookup(Oid function)
{
    check_users_function(function, false);
    return literals_are_read_by(function);
}

/* PostgreSQL calls this in that hook's place for a function that is SECURITY DEFINER or has a SET clause. */
static void on_call(FmgrHookEventType event, FmgrInfo *function, Datum *private)
{
    if (event == FHET_START) {
        check_users_function(function->fn_oid, false);
        literals_note_call(function);
    }
    if (next_call_hook)
        next_call_hook(event, function, private);
}

/* PostgreSQL's views show these to whoever had some privilege at the position. */
static bool holds_users_values(Oid relation)
{
    return relation == StatisticRelationId || relation == StatisticExtDataRelationId ||
           relation == LargeObjectRelationId || relation == UserMappingRelationId;
}

/* The role may have been a superuser then. So it reads only what every role may, and never a verifier. */
static bool is_secret(Oid catalog)
{
    return catalog == AuthIdRelationId || strcmp(get_rel_name(catalog), "pg_shadow") == 0 ||
           pg_class_aclcheck(catalog, ACL_ID_PUBLIC, ACL_SELECT) != ACLCHECK_OK;
}

static bool has_verifier(Bitmapset *columns)
{
    return bms_is_member(Anum_pg_authid_rolpassword - FirstLowInvalidHeapAttributeNumber, columns) ||
           bms_is_member(InvalidAttrNumber - FirstLowInvalidHeapAttributeNumber, columns);
}

/* The log has no command ids, so every row would have 0. */
static bool has_command_id(Bitmapset *columns)
{
    return bms_is_member(MinCommandIdAttributeNumber - FirstLowInvalidHeapAttributeNumber, columns) ||
           bms_is_member(MaxCommandIdAttributeNumber - FirstLowInvalidHeapAttributeNumber, columns);
}

static bool on_relations(PERMISSIONS_PARAMETERS)
{
    ListCell *cell;

    foreach (cell, range_table) {
        RangeTblEntry *entry = lfirst(cell);
        bool is_refused;

        if (!names_relation(entry))
            continue;
        check_relation(entry->relid);
        if (has_command_id(permissions_field(entry, selectedCols)))
            refuse("the column", "cmin or cmax");
        if (entry->relid >= FirstNormalObjectId)
            /* The log runs ahead of a sequence. */
            is_refused = !is_open || entry->relkind == RELKIND_SEQUENCE || entry->relkind == RELKIND_FOREIGN_TABLE;
        else if (permissions_field(entry, requiredPerms) != 0 && !OidIsValid(permissions_field(entry, checkAsUser)))
            is_refused = is_secret(entry->relid);
        else
            is_refused = is_open && entry->relid == AuthIdRelationId && has_verifier(permissions_field(entry, selectedCols));
        if (is_refused || holds_users_values(entry->relid))
            refuse(entry->relkind == RELKIND_SEQUENCE ? "sequence" : "table", get_rel_name(entry->relid));
    }
    return true;
}

/* The planner shows a table's statistics to the operators of whoever may read it, also through a view. */
static void on_planning(PlannerInfo *root, Oid relation, bool is_parent pg_attribute_unused(),
                        RelOptInfo *planned)
{
    ListCell *cell;

    check_not_withdrawn(relation, get_rel_name);
    for (; root != NULL && (withdrawn_count > 0 || is_in_the_past) && planned->reloptkind == RELOPT_BASEREL; root = root->parent_root) {
        foreach (cell, root->parse->rtable)
            check_relation(lfirst_node(RangeTblEntry, cell)->relid);
    }
}

/* The node refuses a cursor if one that it has read is changed. A made-up one counts for every cursor. */
static void tell_of_setting(const char *name)
{
    static List *told;
    MemoryContext outer;
    ListCell *cell;

    foreach (cell, told) {
        if (pg_strcasecmp(lfirst(cell), name) == 0)
            return;
    }
    if (strchr(name, '.') != NULL || GetConfigOption(name, true, false) == NULL)
        return;
    outer = MemoryContextSwitchTo(TopMemoryContext);
    told = lappend(told, asc_tolower(name, strlen(name)));
    MemoryContextSwitchTo(outer);
    ereport(INFO, errhint("tidemark.setting"), errmsg("%s", (char *) llast(told)));
}

/* The node passes on the settings that bear on answers. The others are this server's own. */
static Datum passed_setting(PG_FUNCTION_ARGS)
{
    char *name = TextDatumGetCString(PG_GETARG_DATUM(0));

    if (is_open && (pg_strncasecmp(name, "tidemark.", strlen("tidemark.")) == 0 || pg_strcasecmp(name, "transaction_isolation") == 0))
        refuse("in this query, the setting", name);
    if (is_open && strchr(name, '.') == NULL) {
        for each_setting(setting) {
            if (pg_strcasecmp(setting->name, name) == 0 && setting->group != PRESET_OPTIONS &&
                setting->source != PGC_S_CLIENT && setting->source != PGC_S_SESSION)
                refuse("in this query, the setting", name);
        }
    }
    tell_of_setting(name);
    return PG_NARGS() == 1 ? show_config_by_name(fcinfo) : show_config_by_name_missing_ok(fcinfo);
}

static Datum clients_statement_start(PG_FUNCTION_ARGS pg_attribute_unused())
{
    PG_RETURN_TIMESTAMPTZ(statement_start);
}

/* `numbers` are the starts of the client's transaction and statement. They come before each of its queries. */
static void take_times(char *numbers)
{
    TimestampTz transaction_start = strtoll(numbers, &numbers, 10);

    statement_start = strtoll(numbers, &numbers, 10);
    SetParallelStartTimestamps(transaction_start, GetCurrentStatementStartTimestamp());
    visitors_leave_time_to_node();
    sandbox_enter();
}

/* `numbers` are the client's count of temporary tables, whether it has named the position, and what is withdrawn. */
static void open_up(char *numbers)
{
    lacks_temporary_tables = strtoul(numbers, &numbers, 10) > 0;
    is_in_the_past = strtoul(numbers, &numbers, 10) > 0;
    withdrawn = MemoryContextAlloc(TopMemoryContext, strlen(numbers) * sizeof(Oid));
    for (Oid object; (object = strtoul(numbers, &numbers, 10)) != InvalidOid;)
        withdrawn[withdrawn_count++] = object;
    setpriority(PRIO_PROCESS, 0, NICENESS);
    is_open = true;
}

/* What a function set would not reach the client's session, and DO and LOAD could run anything. */
static void on_utility(PlannedStmt *plan, const char *text, bool read_only_tree, ProcessUtilityContext context,
                       ParamListInfo parameters, QueryEnvironment *environment, DestReceiver *destination,
                       QueryCompletion *completion)
{
    VariableSetStmt *set = IsA(plan->utilityStmt, VariableSetStmt) ? (VariableSetStmt *) plan->utilityStmt : NULL;
    const char *name = set != NULL && set->kind == VAR_SET_VALUE ? set->name : "";

    if (context != PROCESS_UTILITY_TOPLEVEL)
        refuse("a function's", GetCommandTagName(CreateCommandTag(plan->utilityStmt)));
    if (strcmp(name, "tidemark.open") == 0)
        open_up(ExtractSetVariableArgs(set));
    else if (strcmp(name, "tidemark.times") == 0)
        take_times(ExtractSetVariableArgs(set));
    else if (strcmp(name, "tidemark.clock") == 0)
        SetParallelStartTimestamps(strtoll(ExtractSetVariableArgs(set), NULL, 10), GetCurrentStatementStartTimestamp());
    else if (strcmp(name, "tidemark.stored") == 0)
        visitors_replace_stored(set->args);
    else if (strcmp(name, "tidemark.makes_table") == 0)
        visitors_tell_modifiers();
    else if (strcmp(name, "tidemark.temporaries") == 0)
        visitors_note_temporaries(set->args);
    else if (strcmp(name, "tidemark.reads_twice") == 0)
        visitors_compare_readings();
    else
        next_utility_hook(plan, text, read_only_tree, context, parameters, environment, destination, completion);
}

static void on_error(void *unused pg_attribute_unused())
{
    int code = geterrcode(), class = ERRCODE_TO_CATEGORY(code);

    if (own_error_code == 0 && (code == ERRCODE_FEATURE_NOT_SUPPORTED || code == ERRCODE_READ_ONLY_SQL_TRANSACTION ||
                                (lacks_temporary_tables && code == ERRCODE_UNDEFINED_TABLE) ||
                                class == ERRCODE_INSUFFICIENT_RESOURCES || class == ERRCODE_SYSTEM_ERROR))
        own_error_code = code;
}

/* No hook hears of an error that is caught, but a context does. One that is set here is never taken off. */
static void on_analysis(ParseState *state, Query *query, JumbleState *jumble)
{
    static ErrorContextCallback outermost = {.callback = on_error};

    if (error_context_stack == NULL)
        error_context_stack = &outermost;
    visitors_note_reading(query);
    if (next_analysis_hook)
        next_analysis_hook(state, query, jumble);
}

/* A function that caught such an error would go on to another answer than the primary's. The node stops it. */
static void on_subtransaction_event(SubXactEvent event, SubTransactionId own pg_attribute_unused(),
                                    SubTransactionId parent pg_attribute_unused(), void *unused pg_attribute_unused())
{
    if (event == SUBXACT_EVENT_ABORT_SUB && own_error_code != 0) {
        ereport(INFO, errcode(own_error_code), errhint("tidemark.caught"),
                errmsg("a function has caught an error that only the analytic endpoint gives"));
    }
}

/* This server's log is the node's, which has no constants. That must hold whatever settings a role has stored. */
static void on_message(ErrorData *message)
{
    if (MyProcPort != NULL) {
        message->output_to_server &= message->elevel >= FATAL;
        message->hide_stmt = message->hide_ctx = true;
        message->internalquery = message->output_to_server ? NULL : message->internalquery;
    }
    if (next_log_hook)
        next_log_hook(message);
}

bool confinement_is_on(void)
{
    return is_confined;
}

void confinement_init(void)
{
    /*
     * Lets a query node ask a PostgreSQL that can do no harm; it has no bearing on speed. Off, since a primary must
     * do everything. Only a query node turns it on, for its own PostgreSQL. See journal/23 and journal/205.
     */
    DefineCustomBoolVariable("tidemark.confined", "Answers only for a query node.", NULL, &is_confined, false,
                             PGC_POSTMASTER, GUC_NO_SHOW_ALL | GUC_NOT_IN_SAMPLE | GUC_DISALLOW_IN_AUTO_FILE, NULL, NULL, NULL);
    if (!is_confined)
        return;
    has_landlock = sandbox_keeps_from_files();
    if (!has_landlock)
        declarations_load();
    visitors_init();
    literals_init();
    replace_builtin(F_CURRENT_SETTING_TEXT, passed_setting);
    replace_builtin(F_CURRENT_SETTING_TEXT_BOOL, passed_setting);
    replace_builtin(F_STATEMENT_TIMESTAMP, clients_statement_start);
    next_log_hook = emit_log_hook;
    emit_log_hook = on_message;
    next_access_hook = object_access_hook;
    object_access_hook = on_object_access;
    next_analysis_hook = post_parse_analyze_hook;
    post_parse_analyze_hook = on_analysis;
    next_utility_hook = ProcessUtility_hook;
    ProcessUtility_hook = on_utility;
    needs_fmgr_hook = on_function_lookup;
    next_call_hook = fmgr_hook;
    fmgr_hook = on_call;
    get_relation_info_hook = on_planning;
    ExecutorCheckPerms_hook = on_relations;
    RegisterSubXactCallback(on_subtransaction_event, NULL);
}
