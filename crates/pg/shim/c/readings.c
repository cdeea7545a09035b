/*
 * Keeps a session in its backend while it has something there that another backend might read otherwise.
 *
 * A prepared statement or a PL/pgSQL function reads its constants once, and a function its variables' types.
 * For 'now' or '01/02/2020' the outcome depends on the clock or the settings of that moment, and for a type that
 * is not built in or has a namesake, on the search path and the catalogs. So such a statement keeps its session while it lasts, and
 * such a function for good.
 */
#include "pooling.h"

#include "access/htup_details.h"
#include "access/transam.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "nodes/nodeFuncs.h"
#include "parser/parse_expr.h"
#include "parser/parser.h"
#include "plpgsql.h"
#include "storage/sinval.h"
#include "tcop/utility.h"
#include "utils/builtins.h"
#include "utils/catcache.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/plancache.h"
#include "utils/syscache.h"

#define DIGITS "0123456789"
#define SPACES " \t\n\r\f"

static const char *const FIXED_MOMENTS[] = {"infinity", "+infinity", "-infinity", "epoch"};

/* Set only in a gateway's backends. */
static bool is_watching;

static bool is_preparing, has_read;
static uint64 read_count;

/* The statements that keep the session. */
static int keeping_count;

static bool is_in_function(const ParseState *state)
{
    return state != NULL && state->p_pre_columnref_hook != NULL && state->p_paramref_hook != NULL;
}

static void note_reading(const ParseState *state)
{
    read_count++;
    if (is_in_function(state))
        session_pin();
    else
        has_read = true;
    if (is_in_function(state) || is_preparing)
        caches_keep_what_follows();
}

/* NULL unless the parser is reading a constant, which shows on the stack of error contexts. */
ParseState *readings_parser_of_constant(void)
{
    static void (*constants_context)(void *);

    if (constants_context == NULL) {
        ParseCallbackState sample;

        setup_parser_errposition_callback(&sample, NULL, 0);
        constants_context = error_context_stack->callback;
        cancel_parser_errposition_callback(&sample);
    }
    if (error_context_stack == NULL || error_context_stack->callback != constants_context)
        return NULL;
    return ((ParseCallbackState *) error_context_stack->arg)->pstate;
}

static void note_constant(void)
{
    note_reading(((ParseCallbackState *) error_context_stack->arg)->pstate);
}

static bool is_constant(void)
{
    return is_watching && readings_parser_of_constant() != NULL;
}

/* In ISO's digits, and with its offset if it needs one. */
static bool is_plain_moment(const char *text, bool has_date, bool has_zone)
{
    const char *time = strchr(text, ':');

    for (size_t i = 0; i < lengthof(FIXED_MOMENTS); i++) {
        if (pg_strcasecmp(text, FIXED_MOMENTS[i]) == 0)
            return true;
    }
    return text[strspn(text, DIGITS "+-:. TZ")] == '\0' && (!has_date || (strspn(text, DIGITS) == 4 && text[4] == '-')) &&
           (!has_zone || (time != NULL && strpbrk(time, "+-Z") != NULL));
}

void readings_note_moment(const char *text, bool has_date, bool has_zone)
{
    if (is_constant() && !is_plain_moment(text, has_date, has_zone))
        note_constant();
}

/* IntervalStyle says whether a leading minus is for the later fields too. */
static bool is_plain_interval(const char *text)
{
    text += strspn(text, SPACES "@");
    if (*text != '-')
        return true;
    text += strspn(text, SPACES "-");
    return strpbrk(text + strspn(text, DIGITS "-:."), DIGITS) == NULL;
}

static Datum read_interval(PG_FUNCTION_ARGS)
{
    if (is_constant() && !is_plain_interval(PG_GETARG_CSTRING(0)))
        note_constant();
    return interval_in(fcinfo);
}

/* By lc_monetary. */
static Datum read_money(PG_FUNCTION_ARGS)
{
    if (is_constant())
        note_constant();
    return cash_in(fcinfo);
}

/* By array_nulls. */
static Datum read_array(PG_FUNCTION_ARGS)
{
    if (is_constant() && strcasestr(PG_GETARG_CSTRING(0), "null") != NULL)
        note_constant();
    return array_in(fcinfo);
}

/* By xmloption. */
static Datum read_xml(PG_FUNCTION_ARGS)
{
    if (is_constant())
        note_constant();
    return xml_in(fcinfo);
}

static bool is_null_constant(Node *node)
{
    node = strip_implicit_coercions(node);
    return IsA(node, Const) && ((Const *) node)->constisnull;
}

static bool has_null_operand(Node *node, void *unused)
{
    const List *operands = node != NULL && IsA(node, OpExpr) ? ((OpExpr *) node)->args : NIL;
    Node *utility = node != NULL && IsA(node, Query) ? ((Query *) node)->utilityStmt : NULL;

    if (utility != NULL && IsA(utility, CallStmt))
        return has_null_operand((Node *) ((CallStmt *) utility)->funcexpr, unused);
    if (utility != NULL)
        return has_null_operand((Node *) UtilityContainsQuery(utility), unused);
    if (node != NULL && IsA(node, Query))
        return query_tree_walker((Query *) node, has_null_operand, unused, 0);
    return (list_length(operands) == 2 && (is_null_constant(linitial(operands)) || is_null_constant(lsecond(operands)))) ||
           expression_tree_walker(node, has_null_operand, unused);
}

/* transform_null_equals says what "= NULL" is. While it is on, the query no longer shows where that stood. */
void readings_note_query(ParseState *state, Query *query)
{
    if ((is_preparing || is_in_function(state)) && strcasestr(state->p_sourcetext, "null") != NULL &&
        (Transform_null_equals || has_null_operand((Node *) query, NULL)))
        note_reading(state);
}

static bool is_bare_null(const Node *node)
{
    return node != NULL && IsA(node, A_Const) && ((const A_Const *) node)->isnull;
}

static bool has_bare_null_operand(Node *node, void *unused)
{
    const A_Expr *it = node != NULL && IsA(node, A_Expr) ? (A_Expr *) node : NULL;

    return (it != NULL && it->kind == AEXPR_OP && (is_bare_null(it->lexpr) || is_bare_null(it->rexpr))) ||
           raw_expression_tree_walker(node, has_bare_null_operand, unused);
}

/* PostgreSQL parses the text itself when it needs to, and says then what is wrong with it. */
static List *parse_quietly(const char *source)
{
    MemoryContext outer = CurrentMemoryContext;
    const int level = client_min_messages;
    List *volatile statements = NIL;

    client_min_messages = ERROR;
    PG_TRY();
    {
        statements = raw_parser(source, RAW_PARSE_DEFAULT);
    }
    PG_CATCH();
    {
        int class = ERRCODE_TO_CATEGORY(geterrcode());

        client_min_messages = level;
        if (class != ERRCODE_SYNTAX_ERROR_OR_ACCESS_RULE_VIOLATION && class != ERRCODE_DATA_EXCEPTION &&
            class != ERRCODE_FEATURE_NOT_SUPPORTED)
            PG_RE_THROW();
        MemoryContextSwitchTo(outer);
        FlushErrorState();
    }
    PG_END_TRY();
    client_min_messages = level;
    return statements;
}

/* Called when the planner may inline this function, whose text it then analyses without calling any hook. */
void readings_note_inlining(Oid function)
{
    HeapTuple row = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function));
    const char *source;
    bool is_null;
    ListCell *cell;

    if (row == NULL || ((Form_pg_proc) GETSTRUCT(row))->prolang != SQLlanguageId)
        return;
    source = TextDatumGetCString(SysCacheGetAttr(PROCOID, row, Anum_pg_proc_prosrc, &is_null));
    if (strcasestr(source, "null") == NULL || strchr(source, '=') == NULL)
        return;
    foreach (cell, parse_quietly(source)) {
        Node *statement = lfirst_node(RawStmt, cell)->stmt;

        read_count += IsA(statement, SelectStmt) && has_bare_null_operand(statement, NULL);
    }
}

void readings_init(void)
{
    replace_builtin(F_XML_IN, read_xml);
    replace_builtin(F_INTERVAL_IN, read_interval);
    replace_builtin(F_CASH_IN, read_money);
    replace_builtin(F_ARRAY_IN, read_array);
}

/* Called before each message and each utility statement. */
void readings_expect(bool prepares)
{
    is_preparing = prepares;
    has_read = false;
}

static void on_drop_of_statement(void *unused pg_attribute_unused())
{
    keeping_count--;
}

static void call_on_drop(MemoryContext memory, MemoryContextCallbackFunction function)
{
    MemoryContextCallback *callback = MemoryContextAllocZero(memory, sizeof(MemoryContextCallback));

    callback->func = function;
    MemoryContextRegisterResetCallback(memory, callback);
}

static bool calls_on_drop(MemoryContext memory, MemoryContextCallbackFunction function)
{
    MemoryContextCallback *callback = memory->reset_cbs;

    while (callback != NULL && callback->func != function)
        callback = callback->next;
    return callback != NULL;
}

uint64 readings_count(void)
{
    return read_count;
}

/* Called when the planner has read such a constant in an SQL function, which it may have put into a plan that is saved. */
void readings_note_plan(const char *text)
{
    CachedPlanSource *plan = lasting_plan_of(text);
    const uint64 invalidations = SharedInvalidMessageCounter;
    bool was_valid;

    if (plan == NULL || calls_on_drop(plan->context, on_drop_of_statement))
        return;
    call_on_drop(plan->context, on_drop_of_statement);
    keeping_count++;
    was_valid = plan->is_valid;
    caches_keep_what_follows();
    /* This one is the session's own now. */
    if (invalidations == SharedInvalidMessageCounter)
        plan->is_valid = was_valid;
}

/* Likewise when it has printed a constant by a setting. Not so with parameters, whose values it prints in the same way. */
void readings_note_printed_plan(const char *text)
{
    const CachedPlanSource *plan = is_watching ? lasting_plan_of(text) : NULL;

    if (plan != NULL && plan->num_custom_plans == 0)
        readings_note_plan(text);
}

/* Called when PostgreSQL has saved the statement. */
void readings_note_prepared(void)
{
    if (is_preparing && has_read) {
        call_on_drop(last_saved_plan()->context, on_drop_of_statement);
        keeping_count++;
    }
    readings_expect(false);
}

bool readings_keep_session(void)
{
    return keeping_count > 0;
}

/* PL/pgSQL does not remember where a variable has its type from. A comment may stand before the word. */
static bool may_copy_a_type(const char *source)
{
    for (const char *at = source; (at = strchr(at, '%')) != NULL;) {
        at += 1 + strspn(at + 1, SPACES);
        if ((pg_strncasecmp(at, "type", 4) == 0 && !isalnum((unsigned char) at[4]) && at[4] != '_') ||
            strncmp(at, "--", 2) == 0 || strncmp(at, "/*", 2) == 0)
            return true;
    }
    return false;
}

static bool is_users(const PLpgSQL_type *type)
{
    return Max(type->typoid, type->collation) >= FirstNormalObjectId;
}

/* Whether a user has made a type or a collation of this name. Both catalogs begin with the id. */
static bool is_users_name(int by_name, const char *name)
{
    CatCList *namesakes = SearchSysCacheList1(by_name, CStringGetDatum(name));
    bool is_found = false;

    for (int i = 0; i < namesakes->n_members; i++)
        is_found |= *(Oid *) GETSTRUCT(&namesakes->members[i]->tuple) >= FirstNormalObjectId;
    ReleaseSysCacheList(namesakes);
    return is_found;
}

/* Another search path could then give the declaration another meaning. An array's namesake comes with its element's. */
static bool has_namesake(const PLpgSQL_type *type)
{
    const char *collation = OidIsValid(type->collation) ? get_collation_name(type->collation) : NULL;

    return is_users_name(TYPENAMENSP, type->typname) || (collation != NULL && is_users_name(COLLNAMEENCNSP, collation));
}

static bool declares(const PLpgSQL_function *function, bool (*is_such)(const PLpgSQL_type *))
{
    /* The arguments come before FOUND, and have their types by oid. */
    for (int i = function->found_varno + 1; i < function->ndatums; i++) {
        const PLpgSQL_datum *it = function->datums[i];
        const PLpgSQL_type *type = it->dtype == PLPGSQL_DTYPE_VAR   ? ((const PLpgSQL_var *) it)->datatype
                                   : it->dtype == PLPGSQL_DTYPE_REC ? ((const PLpgSQL_rec *) it)->datatype
                                                                    : NULL;

        if (type != NULL && is_such(type))
            return true;
    }
    return false;
}

static void was_looked_at(void *unused pg_attribute_unused())
{
}

/* Called before a function runs, and when CREATE FUNCTION has compiled it. */
void readings_look_at(PLpgSQL_function *function)
{
    HeapTuple row;
    const char *source;
    bool is_null, has_users_type;

    if (!OidIsValid(function->fn_oid))
        return;
    /* Once each time that it has been compiled. Other sessions' functions do not outlive a change of the catalogs. */
    if (!calls_on_drop(function->fn_cxt, was_looked_at) &&
        (row = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function->fn_oid))) != NULL) {
        source = TextDatumGetCString(SysCacheGetAttr(PROCOID, row, Anum_pg_proc_prosrc, &is_null));
        has_users_type = declares(function, is_users);
        if (has_users_type || declares(function, has_namesake) || may_copy_a_type(source)) {
            session_pin();
            caches_keep_what_follows();
        }
        functions_note_compiled(function, row, source, has_users_type);
        heap_freetuple(row);
        call_on_drop(function->fn_cxt, was_looked_at);
    }
    functions_note_use(function);
}

static void on_function(PLpgSQL_execstate *state pg_attribute_unused(), PLpgSQL_function *function)
{
    readings_look_at(function);
}

void readings_begin(void)
{
    static PLpgSQL_plugin plugin = {.func_setup = on_function};
    void **place = find_rendezvous_variable("PLpgSQL_plugin");

    /* Another is from a library that keeps every session anyway. */
    if (*place == NULL)
        *place = &plugin;
    is_watching = true;
}
