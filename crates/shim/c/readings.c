/*
 * Keeps a session in its backend while it has something there that another backend might read otherwise.
 *
 * A prepared statement or a PL/pgSQL function reads its constants once, and a function its variables' types.
 * For 'now' or '01/02/2020' the outcome depends on the clock or the settings of that moment, and for a name
 * that several schemas have, on the search path. So such a statement keeps its session while it lasts, and
 * such a function for good.
 */
#include "pooling.h"

#include "access/htup_details.h"
#include "access/transam.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "nodes/nodeFuncs.h"
#include "parser/parse_expr.h"
#include "plpgsql.h"
#include "storage/sinval.h"
#include "utils/builtins.h"
#include "utils/catcache.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/memutils.h"
#include "utils/plancache.h"
#include "utils/syscache.h"
#include "utils/varlena.h"

#define DIGITS "0123456789"
#define SPACES " \t\n\r\f"

static const char *const FIXED_MOMENTS[] = {"infinity", "+infinity", "-infinity", "epoch"};

/* The parser has this on the stack of error contexts while it reads a constant. Set only in a gateway's backends. */
static void (*constants_context)(void *);

static Preparing preparing;
static bool has_read;
static uint64 read_count;

/* The statements that keep the session. The unnamed one does so only until it is run: drivers leave it behind. */
static int named_count;
static bool has_unnamed;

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
    if (is_in_function(state) || preparing == PREPARING_NAMED)
        caches_keep_what_follows();
}

static void note_constant(void)
{
    note_reading(((ParseCallbackState *) error_context_stack->arg)->pstate);
}

static bool is_constant(void)
{
    return error_context_stack != NULL && constants_context != NULL && error_context_stack->callback == constants_context;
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

    if (node != NULL && IsA(node, Query))
        return query_tree_walker((Query *) node, has_null_operand, unused, 0);
    return (list_length(operands) == 2 && (is_null_constant(linitial(operands)) || is_null_constant(lsecond(operands)))) ||
           expression_tree_walker(node, has_null_operand, unused);
}

/* transform_null_equals says what "= NULL" is. While it is on, the query no longer shows where that stood. */
void readings_note_query(ParseState *state, Query *query)
{
    if ((preparing == PREPARING_NAMED || is_in_function(state)) && strcasestr(state->p_sourcetext, "null") != NULL &&
        (Transform_null_equals || has_null_operand((Node *) query, NULL)))
        note_reading(state);
}

void readings_init(void)
{
    replace_builtin(F_XML_IN, read_xml);
    replace_builtin(F_INTERVAL_IN, read_interval);
    replace_builtin(F_CASH_IN, read_money);
    replace_builtin(F_ARRAY_IN, read_array);
}

/* Called before each message and each utility statement. */
void readings_expect(Preparing what)
{
    preparing = what;
    has_read = false;
}

static void on_drop_of_statement(void *unused pg_attribute_unused())
{
    named_count--;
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
    named_count++;
    was_valid = plan->is_valid;
    caches_keep_what_follows();
    /* This one is the session's own now. */
    if (invalidations == SharedInvalidMessageCounter)
        plan->is_valid = was_valid;
}

/* Called when PostgreSQL has saved the statement. */
void readings_note_prepared(void)
{
    if (preparing == PREPARING_UNNAMED) {
        has_unnamed = has_read;
    } else if (preparing == PREPARING_NAMED && has_read) {
        call_on_drop(last_saved_plan()->context, on_drop_of_statement);
        named_count++;
    }
    readings_expect(PREPARING_NOTHING);
}

void readings_note_bind(void)
{
    has_unnamed = false;
}

bool readings_keep_session(void)
{
    has_unnamed &= unnamed_exists();
    return named_count > 0 || has_unnamed;
}

/* Whether another schema has a type of the same name. */
static bool has_namesake(Oid type)
{
    HeapTuple row = type < FirstNormalObjectId ? NULL : SearchSysCache1(TYPEOID, ObjectIdGetDatum(type));
    CatCList *namesakes;
    bool has;

    if (row == NULL)
        return false;
    namesakes = SearchSysCacheList1(TYPENAMENSP, NameGetDatum(&((Form_pg_type) GETSTRUCT(row))->typname));
    has = namesakes->n_members > 1;
    ReleaseSysCacheList(namesakes);
    ReleaseSysCache(row);
    return has;
}

/* Whether the tables of this name disagree about the column's type. Tenants with a schema each seldom do. */
static bool columns_differ(const char *table, const char *column)
{
    CatCList *tables = SearchSysCacheList1(RELNAMENSP, CStringGetDatum(table));
    FormData_pg_attribute first = {.atttypid = InvalidOid};
    bool differ = false;

    for (int i = 0; i < tables->n_members && !differ; i++) {
        HeapTuple row = SearchSysCacheAttName(((Form_pg_class) GETSTRUCT(&tables->members[i]->tuple))->oid, column);
        Form_pg_attribute it;

        if (row == NULL)
            continue;
        it = (Form_pg_attribute) GETSTRUCT(row);
        if (!OidIsValid(first.atttypid))
            memcpy(&first, it, ATTRIBUTE_FIXED_PART_SIZE);
        differ = it->atttypid != first.atttypid || it->atttypmod != first.atttypmod || it->attcollation != first.attcollation;
        ReleaseSysCache(row);
    }
    ReleaseSysCacheList(tables);
    return differ;
}

/* The parts of the dotted name that ends here, if there is one. */
static List *name_before(const char *source, const char *end)
{
    const char *at = end;
    bool is_quoted = false;
    List *parts;

    for (char next = '.'; at > source; at--) {
        char it = at[-1];

        is_quoted ^= it == '"';
        if (!is_quoted && strchr(SPACES, it) != NULL)
            continue;
        if (!is_quoted && !(isalnum((unsigned char) it) || IS_HIGHBIT_SET(it) || strchr("_$.\"", it) != NULL))
            break;
        /* A space ends the name, unless it is next to a dot. */
        if (strchr(SPACES, *at) != NULL && it != '.' && next != '.' && !(is_quoted && it != '"'))
            break;
        next = it;
    }
    return SplitIdentifierString(pnstrdup(at, end - at), '.', &parts) ? parts : NIL;
}

/* PL/pgSQL does not remember where a variable has its type from. */
static bool has_ambiguous_column(const char *source)
{
    for (const char *at = source; (at = strchr(at, '%')) != NULL; at++) {
        List *name = pg_strncasecmp(at + 1 + strspn(at + 1, SPACES), "type", 4) == 0 ? name_before(source, at) : NIL;

        if (list_length(name) == 2 && columns_differ(linitial(name), lsecond(name)))
            return true;
    }
    return false;
}

static bool has_ambiguous_variable(const PLpgSQL_function *function)
{
    /* The arguments come before FOUND. */
    for (int i = function->found_varno + 1; i < function->ndatums; i++) {
        const PLpgSQL_datum *it = function->datums[i];

        if (it->dtype == PLPGSQL_DTYPE_VAR ? has_namesake(((const PLpgSQL_var *) it)->datatype->typoid)
                                           : it->dtype == PLPGSQL_DTYPE_REC && has_namesake(((const PLpgSQL_rec *) it)->rectypeid))
            return true;
    }
    return false;
}

static bool sets_search_path(HeapTuple function)
{
    bool is_null;
    Datum settings = SysCacheGetAttr(PROCOID, function, Anum_pg_proc_proconfig, &is_null);

    return !is_null && strstr(OidOutputFunctionCall(F_ARRAY_OUT, settings), "search_path=") != NULL;
}

static void was_looked_at(void *unused pg_attribute_unused())
{
}

/* Once each time that it has been compiled. Other sessions' functions do not outlive a change of the catalogs. */
void readings_look_at(PLpgSQL_function *function)
{
    HeapTuple row;
    bool is_null;

    if (calls_on_drop(function->fn_cxt, was_looked_at) || !OidIsValid(function->fn_oid) ||
        (row = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function->fn_oid))) == NULL)
        return;
    if (!sets_search_path(row) &&
        (has_ambiguous_variable(function) ||
         has_ambiguous_column(TextDatumGetCString(SysCacheGetAttr(PROCOID, row, Anum_pg_proc_prosrc, &is_null))))) {
        session_pin();
        caches_keep_what_follows();
    }
    heap_freetuple(row);
    call_on_drop(function->fn_cxt, was_looked_at);
}

static void on_function(PLpgSQL_execstate *state pg_attribute_unused(), PLpgSQL_function *function)
{
    readings_look_at(function);
}

void readings_begin(void)
{
    static PLpgSQL_plugin plugin = {.func_setup = on_function};
    void **place = find_rendezvous_variable("PLpgSQL_plugin");
    ParseCallbackState sample;

    /* Another is from a library that keeps every session anyway. */
    if (*place == NULL)
        *place = &plugin;
    setup_parser_errposition_callback(&sample, NULL, 0);
    constants_context = error_context_stack->callback;
    cancel_parser_errposition_callback(&sample);
}
