/*
 * Keeps what a backend has compiled, planned or cached from sessions with other settings.
 *
 * It is dropped when a session moves in whose settings differ from any that it was made under, and
 * when a session changes a setting, however briefly, while what others made is still here. It is also
 * dropped for a session that has logged in since: applications reconnect in order to be rid of it.
 *
 * No cache of PostgreSQL's is named here. Each has asked to be told when the catalogs that it was
 * made from change, so all are told that everything has. Only the copies of catalog rows and the
 * catalogs' own descriptors are spared: they are the same under any settings, and dear to load.
 * Compiled functions alone listen to nothing. A library that we do not know keeps its session: libraries.c.
 */
#include "pooling.h"

#include "access/htup_details.h"
#include "access/transam.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "fmgr.h"
#include "optimizer/planner.h"
#include "plpgsql.h"
#include "postmaster/interrupt.h"
#include "storage/sinval.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/inval.h"
#include "utils/memutils.h"
#include "utils/plancache.h"
#include "utils/syscache.h"
#include "utils/timestamp.h"

/* An entry of the table of compiled functions, which no header declares. In 18 it has SQL functions too. */
#if IS_18
#define COMPILED_FUNCTIONS "Cached function hash"
typedef struct {
    CachedFunctionHashKey key;
    CachedFunction *function;
} CompiledFunction;
#define is_of_plpgsql(entry) ((entry)->key.cacheEntrySize == sizeof(PLpgSQL_function))
#else
#define COMPILED_FUNCTIONS "PLpgSQL function hash"
typedef PLpgSQL_function CachedFunction;
typedef struct {
    PLpgSQL_func_hashkey key;
    CachedFunction *function;
} CompiledFunction;
#define is_of_plpgsql(entry) true
#endif

static fmgr_hook_type next_call_hook;
static needs_fmgr_hook_type next_lookup_hook;
static planner_hook_type next_planner;

static HTAB *relations, *compiled_functions;

/* Whether anything here may have been made by another session than the one that is here. */
static bool has_foreign;
/* Whether anything here may have been made under other settings than those that are in force. */
static bool is_mixed;
static TimestampTz reloaded_at;

/* The same two for PL/pgSQL's functions alone, and the catalogs that they were compiled by. */
static bool has_foreign_functions, has_outdated_functions;
static bool spares_running_functions;
/* And for the saved plans. */
static bool has_foreign_plans, has_outdated_plans;
/* Whether the session has run one whose plans depend on what its records held. */
static bool has_run_untyped;

/* Whether a plan here may hold the result of a user's function, which is IMMUTABLE only by its author's word. */
static bool is_planning, has_folded;
/*
 * Whether anything here may have been made from the value of a custom setting, such as app.tenant. PostgreSQL itself reads none,
 * and keeps the outcome of users' code only if that is an IMMUTABLE function, or the check of a domain in a literal. See journal 347.
 */
static bool may_hold_custom_values;
/* How often the planner has run a function that prints by a setting. */
static uint64 printed_count;

/* With the relations, all that a name in a function can stand for. */
static const int NAMED[] = {AUTHMEMROLEMEM, AUTHOID, CASTSOURCETARGET, COLLOID,   ENUMOID, NAMESPACEOID,
                            OPEROID,        PROCOID, TSCONFIGOID,      TSDICTOID, TYPEOID};

/* Constants that are read off the clock. */
static const char *const MOMENTS[] = {"now", "today", "tomorrow", "yesterday"};

static void invalidate_users_relations(void)
{
    HASH_SEQ_STATUS scan;
    List *ids = NIL;
    ListCell *cell;

    hash_seq_init(&scan, relations);
    for (Oid *id; (id = hash_seq_search(&scan)) != NULL;) {
        if (*id >= FirstNormalObjectId)
            ids = lappend_oid(ids, *id);
    }
    foreach (cell, ids) {
        SharedInvalidationMessage message = {.rc = {SHAREDINVALRELCACHE_ID, MyDatabaseId, lfirst_oid(cell)}};

        LocalExecuteInvalidationMessage(&message);
    }
    list_free(ids);
}

#define each_compiled(entry, scan) \
    (CompiledFunction *entry = (hash_seq_init(&scan, compiled_functions), NULL); (entry = hash_seq_search(&scan)) != NULL;)

static bool has_compiled(void)
{
    return compiled_functions != NULL || (compiled_functions = find_table(COMPILED_FUNCTIONS)) != NULL;
}

static void for_each_compiled(void (*action)(PLpgSQL_function *))
{
    HASH_SEQ_STATUS scan;

    if (!has_compiled())
        return;
    for each_compiled(entry, scan) {
        if (is_of_plpgsql(entry))
            action((PLpgSQL_function *) entry->function);
    }
}

/* A function is compiled again when its row in pg_proc is not the one that it remembers. */
static void invalidate(CachedFunction *function)
{
    if (!spares_running_functions || function->use_count == 0)
        function->fn_xmin = InvalidTransactionId;
}

static void invalidate_compiled_functions(void)
{
    HASH_SEQ_STATUS scan;

    has_foreign_functions = has_outdated_functions = false;
    if (!has_compiled())
        return;
    for each_compiled(entry, scan)
        invalidate(entry->function);
}

/* A plan has the types that a record's fields had when it was first run, and fails if they have others. */
static bool has_untyped_fields(const PLpgSQL_function *function)
{
    for (int i = 0; i < function->ndatums; i++) {
        int record = function->datums[i]->dtype == PLPGSQL_DTYPE_RECFIELD ? ((PLpgSQL_recfield *) function->datums[i])->recparentno : -1;
        bool is_triggers_row = function->fn_is_trigger == PLPGSQL_DML_TRIGGER && (record == function->new_varno || record == function->old_varno);

        if (record >= 0 && !is_triggers_row && ((PLpgSQL_rec *) function->datums[record])->rectypeid == RECORDOID)
            return true;
    }
    return false;
}

static void invalidate_if_untyped(PLpgSQL_function *function)
{
    if (has_untyped_fields(function))
        invalidate(cached(function));
}

/* Called when a session first runs the function here. */
void caches_note_run(const PLpgSQL_function *function)
{
    has_run_untyped |= has_untyped_fields(function);
}

static void invalidate_plans(void)
{
    has_foreign_plans = has_outdated_plans = false;
    ResetPlanCache();
}

/*
 * A session's own backend would compile a function at its first call, by the catalogs as they are then.
 * And once it had found what a name means now, it would never go back to a plan from before.
 */
static void on_catalog_change(void)
{
    if (has_foreign_functions)
        invalidate_compiled_functions();
    if (has_foreign_plans)
        invalidate_plans();
    has_outdated_functions = has_outdated_plans = true;
}

static void on_relation_change(Datum unused pg_attribute_unused(), Oid relation pg_attribute_unused())
{
    on_catalog_change();
}

static void on_row_change(Datum unused pg_attribute_unused(), int catalog, uint32 hash pg_attribute_unused())
{
    /* PL/pgSQL keeps the casts of its assignments apart from the functions, among the plans. */
    if (catalog == CASTSOURCETARGET)
        ResetPlanCache();
    on_catalog_change();
}

/* However it was written, and in whatever function or range, the constant may now be in a function's plan. */
static void note_constant(const char *text)
{
    /* Each of the words has one of these, and most dates have none. */
    if (strpbrk(text, "wWyY") == NULL)
        return;
    for (size_t i = 0; i < lengthof(MOMENTS); i++)
        has_outdated_functions |= strcasestr(text, MOMENTS[i]) != NULL;
}

#define NOTING(input, has_date, has_zone) \
    static Datum noting_##input(PG_FUNCTION_ARGS) \
    { \
        note_constant(PG_GETARG_CSTRING(0)); \
        readings_note_moment(PG_GETARG_CSTRING(0), has_date, has_zone); \
        return input(fcinfo); \
    }

NOTING(date_in, true, false)
NOTING(time_in, false, false)
NOTING(timetz_in, false, true)
NOTING(timestamp_in, true, false)
NOTING(timestamptz_in, true, true)

bool caches_may_hold_custom_values(void)
{
    return may_hold_custom_values;
}

/* Their changes have been passed over until now. */
static void heed_custom_settings(void)
{
    is_mixed |= !may_hold_custom_values;
    may_hold_custom_values = true;
}

static void heed_custom_settings_if_immutable(Oid function)
{
    HeapTuple tuple;
    Form_pg_proc row;

    if (may_hold_custom_values || (tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function))) == NULL)
        return;
    row = (Form_pg_proc) GETSTRUCT(tuple);
    if (row->provolatile == PROVOLATILE_IMMUTABLE && row->prolang != ClanguageId)
        heed_custom_settings();
    ReleaseSysCache(tuple);
}

static Datum noting_domain_in(PG_FUNCTION_ARGS)
{
    heed_custom_settings();
    return domain_in(fcinfo);
}

static PlannedStmt *on_planning(Query *query, const char *text, int options, ParamListInfo parameters)
{
    const bool was_planning = is_planning;
    const uint64 read_count = readings_count(), printed_before = printed_count;
    PlannedStmt *plan;

    is_planning = true;
    PG_TRY();
    {
        plan = (next_planner ? next_planner : standard_planner)(query, text, options, parameters);
    }
    PG_FINALLY();
    {
        is_planning = was_planning;
    }
    PG_END_TRY();
    if (readings_count() != read_count)
        readings_note_plan(text);
    else if (printed_count != printed_before && parameters == NULL)
        readings_note_printed_plan(text);
    return plan;
}

/* These are IMMUTABLE, though they go by extra_float_digits, bytea_output or quote_all_identifiers. */
static bool prints_by_a_setting(Oid function)
{
    switch (function) {
    case F_FLOAT4OUT:
    case F_FLOAT8OUT:
    case F_POINT_OUT:
    case F_LINE_OUT:
    case F_LSEG_OUT:
    case F_BOX_OUT:
    case F_PATH_OUT:
    case F_POLY_OUT:
    case F_CIRCLE_OUT:
    case F_BYTEAOUT:
    case F_QUOTE_IDENT:
        return true;
    default:
        return false;
    }
}

/* Called when a function is about to run. A domain's checks are folded without the planner, and kept with the type. */
void caches_note_function(Oid function)
{
    MemoryContext owner = CurrentMemoryContext->parent;
    bool is_for_domain;
    HeapTuple tuple;
    Form_pg_proc row;

    if (function >= FirstNormalObjectId || function == F_CURRENT_SETTING_TEXT || function == F_CURRENT_SETTING_TEXT_BOOL)
        heed_custom_settings_if_immutable(function);
    if (function < FirstNormalObjectId && !prints_by_a_setting(function))
        return;
    is_for_domain = owner != NULL && strcmp(owner->name, "Domain constraints") == 0;
    if (function < FirstNormalObjectId) {
        printed_count += is_planning && !is_for_domain;
        return;
    }
    if (!(is_planning || is_for_domain) || (tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function))) == NULL)
        return;
    row = (Form_pg_proc) GETSTRUCT(tuple);
    if (row->provolatile == PROVOLATILE_IMMUTABLE && row->prolang != ClanguageId && row->prolang != INTERNALlanguageId) {
        has_folded = true;
        is_mixed |= is_for_domain;
    }
    ReleaseSysCache(tuple);
}

void caches_init(void)
{
    next_planner = planner_hook;
    planner_hook = on_planning;
    replace_builtin(F_DOMAIN_IN, noting_domain_in);
    replace_builtin(F_DATE_IN, noting_date_in);
    replace_builtin(F_TIME_IN, noting_time_in);
    replace_builtin(F_TIMETZ_IN, noting_timetz_in);
    replace_builtin(F_TIMESTAMP_IN, noting_timestamp_in);
    replace_builtin(F_TIMESTAMPTZ_IN, noting_timestamptz_in);
}

/* PostgreSQL expects invalidations at any time, also in the middle of a statement. */
void caches_drop_foreign(void)
{
    if (!has_foreign)
        return;
    has_foreign = false;
    invalidate_plans();
    for (int catalog = 0; catalog < SysCacheSize; catalog++)
        CallSyscacheCallbacks(catalog, 0);
    invalidate_users_relations();
    invalidate_compiled_functions();
    statements_forget_costs();
}

/* Dropping what others have left takes the session's own along, so it is done before there is something to keep. */
void caches_keep_what_follows(void)
{
    spares_running_functions = true;
    PG_TRY();
    {
        caches_drop_foreign();
    }
    PG_FINALLY();
    {
        spares_running_functions = false;
    }
    PG_END_TRY();
}

static void look_at_if_valid(PLpgSQL_function *function)
{
    if (TransactionIdIsValid(cached(function)->fn_xmin))
        readings_look_at(function);
}

/* CREATE FUNCTION compiles one, and does not run it. */
void caches_note_new_function(void)
{
    for_each_compiled(look_at_if_valid);
}

/* What others left no longer suits this session, and what it leaves may suit nobody. */
void caches_note_other_settings(void)
{
    caches_drop_foreign();
    is_mixed = true;
}

/* PostgreSQL takes up a reload only after it has read the next message, and so after a session has moved in. */
bool caches_are_mixed(void)
{
    return is_mixed || ConfigReloadPending || reloaded_at != PgReloadTime;
}

/* Called when a session moves in, with whether what suited the last one suits it. */
void caches_resume(bool is_like_last)
{
    has_foreign = has_foreign_functions = has_foreign_plans = true;
    if (has_outdated_functions)
        invalidate_compiled_functions();
    if (has_run_untyped)
        for_each_compiled(invalidate_if_untyped);
    if (has_folded || has_outdated_plans)
        invalidate_plans();
    has_run_untyped = has_folded = false;
    if (!is_like_last || caches_are_mixed()) {
        need_transaction();
        caches_drop_foreign();
    }
    is_mixed = false;
    reloaded_at = PgReloadTime;
}

/* SECURITY DEFINER, foreign keys and maintenance change the role without changing a setting. */
static void check_role(void)
{
    if (GetUserId() != GetOuterUserId())
        caches_note_other_settings();
}

/* Called around a function that has SECURITY DEFINER or a SET clause. */
static void on_call(FmgrHookEventType event, FmgrInfo *function, Datum *argument)
{
    if (event == FHET_START) {
        check_role();
        settings_check_for_new();
    }
    if (next_call_hook)
        next_call_hook(event, function, argument);
}

/* Called for every function that is not built in. */
static bool on_lookup(Oid function)
{
    check_role();
    if (function >= FirstNormalObjectId)
        heed_custom_settings_if_immutable(function);
    if (is_planning)
        readings_note_inlining(function);
    return next_lookup_hook != NULL && next_lookup_hook(function);
}

/* Called once the login is over, when nothing has been made yet. */
void caches_begin(void)
{
    relations = find_table("Relcache by OID");
    if (relations == NULL)
        elog(FATAL, "this PostgreSQL keeps its relations where Tidemark cannot see them");
    CacheRegisterRelcacheCallback(on_relation_change, 0);
    for (size_t i = 0; i < lengthof(NAMED); i++)
        CacheRegisterSyscacheCallback(NAMED[i], on_row_change, 0);
    next_call_hook = fmgr_hook;
    fmgr_hook = on_call;
    next_lookup_hook = needs_fmgr_hook;
    needs_fmgr_hook = on_lookup;
    is_mixed = false;
    reloaded_at = PgReloadTime;
}
