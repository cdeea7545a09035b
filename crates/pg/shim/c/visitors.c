/*
 * Makes a backend of a query node's PostgreSQL stand in for a client's session, which began at another position and
 * has its own temporary tables, prepared statements and timeout.
 */
#include "shim.h"

#include "catalog/namespace.h"
#include "catalog/pg_class.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_type.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "optimizer/planner.h"
#include "parser/parse_coerce.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/guc_tables.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/timeout.h"
#include "utils/varlena.h"

/* The query node knows this code. */
#define MODIFIERS MAKE_SQLSTATE('T', 'M', '0', '0', '1')

static planner_hook_type next_planner_hook;
static create_upper_paths_hook_type next_paths_hook;

/* The names of the session's temporary tables, their indexes and their sequences, as the arguments of SET. */
static List *temporaries;
static bool makes_table, reads_twice;
static Query *first_reading;

typedef struct Search {
    ParamListInfo parameters;
    bool describes_tables, reads_schemas, asks_for_path;
} Search;

/* Of a user or a library, from ALTER ROLE or ALTER DATABASE. */
static bool is_stored_custom(const struct config_generic *setting)
{
    return setting->reset_source >= PGC_S_GLOBAL && setting->reset_source <= PGC_S_DATABASE_USER &&
           strchr(setting->name, '.') != NULL && pg_strncasecmp(setting->name, "tidemark.", strlen("tidemark.")) != 0;
}

/* The login has applied what was stored at the position. `pairs` are the names and values that the session began with. */
void visitors_replace_stored(List *pairs)
{
    List *stored = NIL;
    ListCell *cell;

    for each_setting(setting) {
        if (is_stored_custom(setting))
            stored = lappend(stored, setting);
    }
    foreach (cell, stored) {
        struct config_generic *setting = lfirst(cell);

        registry_forget_source(setting);
        set_config_option(setting->name, NULL, PGC_SUSET, PGC_S_DEFAULT, GUC_ACTION_SET, true, ERROR, false);
        if (setting->flags & GUC_CUSTOM_PLACEHOLDER)
            registry_hide(setting);
    }
    /* As at a login, one that is not valid is passed over. */
    for (int at = 0; at + 1 < list_length(pairs); at += 2) {
        set_config_option(strVal(&list_nth_node(A_Const, pairs, at)->val), strVal(&list_nth_node(A_Const, pairs, at + 1)->val),
                          PGC_SUSET, PGC_S_DATABASE_USER, GUC_ACTION_SET, true, DEBUG1, false);
    }
}

static bool is_in_word(char letter)
{
    return isalnum((unsigned char) letter) || letter == '_' || letter == ' ' || IS_HIGHBIT_SET(letter);
}

static char *without_escapes(const char *pattern)
{
    char *plain = palloc0(strlen(pattern) + 1), *end = plain;

    for (; *pattern != '\0'; pattern++) {
        if (*pattern == '\\' && pattern[1] != '\0')
            pattern++;
        *end++ = *pattern;
    }
    return plain;
}

static bool has_word(const char *text, const char *name)
{
    for (const char *at = strcasestr(text, name); at != NULL; at = strcasestr(at + 1, name)) {
        if ((at == text || !is_in_word(at[-1])) && !is_in_word(at[strlen(name)]))
            return true;
    }
    return false;
}

/* Also with its schema, in an array, or in a pattern. A "char" is none, since it is a kind of relation. */
static bool names_temporary(Oid type, Datum value)
{
    Oid element = OidIsValid(get_element_type(type)) ? get_element_type(type) : type, printer;
    bool is_long;
    ListCell *cell;
    char *text, *plain;

    if (TypeCategory(element) != TYPCATEGORY_STRING)
        return false;
    getTypeOutputInfo(type, &printer, &is_long);
    text = OidOutputFunctionCall(printer, value);
    plain = without_escapes(text);
    foreach (cell, temporaries) {
        char *name = strVal(&lfirst_node(A_Const, cell)->val);

        if (has_word(text, name) || has_word(plain, name))
            return true;
    }
    return false;
}

/* Only in the query's own text: a constant of a view has no location. */
static bool is_name_of_temporary(Node *node, void *context)
{
    ParamListInfo all = ((Search *) context)->parameters;

    if (node == NULL)
        return false;
    if (IsA(node, Const)) {
        Const *it = (Const *) node;

        return it->location >= 0 && !it->constisnull && names_temporary(it->consttype, it->constvalue);
    }
    if (IsA(node, Param) && ((Param *) node)->paramkind == PARAM_EXTERN && all != NULL) {
        int number = ((Param *) node)->paramid;
        ParamExternData own, *it = all->paramFetch ? all->paramFetch(all, number, true, &own) : &all->params[number - 1];

        return OidIsValid(it->ptype) && !it->isnull && names_temporary(it->ptype, it->value);
    }
    return expression_tree_walker(node, is_name_of_temporary, context);
}

static void pg_attribute_noreturn() refuse_lookup(void)
{
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("the analytic endpoint's catalogs lack this session's temporary tables, which this query might find: "
                   "ask for a lasting table or schema by its name"));
}

/* The name is as SQL writes it, so its case counts only in quotes. */
static void check_is_lasting(const char *name)
{
    List *parts;
    ListCell *cell;

    if (temporaries == NIL || !SplitIdentifierString(pstrdup(name), '.', &parts) || parts == NIL)
        return;
    if (list_length(parts) > 1 && strncmp(list_nth(parts, list_length(parts) - 2), "pg_temp", strlen("pg_temp")) != 0)
        return;
    foreach (cell, temporaries) {
        if (strcmp(llast(parts), strVal(&lfirst_node(A_Const, cell)->val)) == 0)
            refuse_lookup();
    }
}

static Datum to_lasting_regclass(PG_FUNCTION_ARGS)
{
    check_is_lasting(TextDatumGetCString(PG_GETARG_DATUM(0)));
    return to_regclass(fcinfo);
}

static Datum lasting_regclassin(PG_FUNCTION_ARGS)
{
    check_is_lasting(PG_GETARG_CSTRING(0));
    return regclassin(fcinfo);
}

static Datum lasting_text_regclass(PG_FUNCTION_ARGS)
{
    check_is_lasting(TextDatumGetCString(PG_GETARG_DATUM(0)));
    return text_regclass(fcinfo);
}

/* PostgreSQL would call what is hidden invisible, and print it with its schema, in any description. */
static void check_nothing_is_hidden(void)
{
    ListCell *cell;

    foreach (cell, temporaries) {
        char *name = strVal(&lfirst_node(A_Const, cell)->val);

        if (OidIsValid(RelnameGetRelid(name)) || OidIsValid(TypenameGetTypid(name)))
            ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
                    errmsg("the analytic endpoint cannot describe tables or types while the temporary \"%s\" hides a lasting one: "
                           "give it another name", name));
    }
}

static Datum unhidden_regclassout(PG_FUNCTION_ARGS)
{
    check_nothing_is_hidden();
    return regclassout(fcinfo);
}

static bool search_for_temporaries(Node *node, void *context)
{
    Search *search = context;

    if (node == NULL)
        return false;
    if (IsA(node, Query))
        return query_tree_walker((Query *) node, search_for_temporaries, search, QTW_EXAMINE_RTES_BEFORE);
    if (IsA(node, RangeTblEntry)) {
        search->describes_tables |= unlisted_would_be_in(((RangeTblEntry *) node)->relid);
        search->reads_schemas |= ((RangeTblEntry *) node)->relid == NamespaceRelationId;
        return false;
    }
    if (IsA(node, FuncExpr)) {
        FuncExpr *call = (FuncExpr *) node;

        if (call->funcid == F_TO_REGTYPE && is_name_of_temporary(node, search))
            return true;
        if (call->funcid == F_PG_MY_TEMP_SCHEMA && call->location >= 0)
            return true;
        if (call->funcid == F_CURRENT_SCHEMAS && call->location >= 0)
            search->asks_for_path |= !IsA(linitial(call->args), Const) || DatumGetBool(linitial_node(Const, call->args)->constvalue);
        /* A temporary table comes as a WITH query, whose rows have no type. */
        if (call->funcid == F_PG_TYPEOF && IsA(linitial(call->args), Var) && exprType(linitial(call->args)) == RECORDOID)
            return true;
    }
    return expression_tree_walker(node, search_for_temporaries, search);
}

static void pg_attribute_noreturn() tell_modifiers(PlannedStmt *plan)
{
    StringInfo modifiers = makeStringInfo();
    ListCell *cell;

    foreach (cell, plan->planTree->targetlist) {
        TargetEntry *column = lfirst(cell);

        if (!column->resjunk)
            appendStringInfo(modifiers, "%d ", exprTypmod((Node *) column->expr));
    }
    ereport(ERROR, errcode(MODIFIERS), errmsg("%s", modifiers->data));
}

/* Hears of each level of a query. */
static void on_paths(PlannerInfo *root, UpperRelationKind stage, RelOptInfo *input, RelOptInfo *output, void *extra)
{
    if (stage == UPPERREL_FINAL && temporaries != NIL && unlisted_may_count(root, temporaries))
        refuse_lookup();
    if (next_paths_hook)
        next_paths_hook(root, stage, input, output, extra);
}

static PlannedStmt *on_plan(Query *query, const char *text, int options, ParamListInfo parameters)
{
    Search search = {.parameters = parameters};
    /* The client's query is the first. Those of its functions make no table. */
    bool is_for_table = makes_table;
    PlannedStmt *plan;

    makes_table = false;
    if (temporaries != NIL && search_for_temporaries((Node *) query, &search))
        refuse_lookup();
    /* The path lacks the temporary schema. Drivers only look for a lasting one in it. */
    if (search.asks_for_path && !search.reads_schemas)
        refuse_lookup();
    if (search.describes_tables)
        check_nothing_is_hidden();
    plan = (next_planner_hook ? next_planner_hook : standard_planner)(query, text, options, parameters);
    if (is_for_table)
        tell_modifiers(plan);
    return plan;
}

/* PostgreSQL takes a new table's modifiers from the plan. The next query is only planned, and fails with a list of them. */
void visitors_tell_modifiers(void)
{
    makes_table = true;
}

/* The catalogs here lack them, and would say that there is no such table. */
void visitors_note_temporaries(List *names)
{
    MemoryContext outer = MemoryContextSwitchTo(TopMemoryContext);

    temporaries = copyObject(names);
    MemoryContextSwitchTo(outer);
}

/* The next query comes under the settings that it was prepared with, and then again under those of now. */
void visitors_compare_readings(void)
{
    reads_twice = true;
}

void visitors_note_reading(Query *query)
{
    MemoryContext outer;

    if (!reads_twice || query->commandType == CMD_UTILITY)
        return;
    if (first_reading != NULL && !equal(first_reading, query))
        ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
                errmsg("a literal that has changed its meaning since its statement was prepared, as under another time zone "
                       "(prepare it again, or write its offset, now() or current_date), is not supported on the analytic endpoint"));
    reads_twice = first_reading == NULL;
    outer = MemoryContextSwitchTo(TopMemoryContext);
    first_reading = reads_twice ? copyObject(query) : NULL;
    MemoryContextSwitchTo(outer);
}

/* Only the primary has an unlogged table's pages. */
static Datum size_if_known(PGFunction size, FunctionCallInfo fcinfo)
{
    Oid relation = PG_GETARG_OID(0);

    if (RELKIND_HAS_STORAGE(get_rel_relkind(relation)) && get_rel_persistence(relation) != RELPERSISTENCE_PERMANENT)
        ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
                errmsg("the analytic endpoint does not know the size of \"%s\", which is not logged: ask only for those whose "
                       "relpersistence is 'p', or use the transaction endpoint", get_rel_name(relation)));
    return size(fcinfo);
}

#define KNOWN(size) static Datum known_##size(PG_FUNCTION_ARGS) { return size_if_known(size, fcinfo); }
KNOWN(pg_indexes_size)
KNOWN(pg_relation_size)
KNOWN(pg_table_size)
KNOWN(pg_total_relation_size)

static void ignore_timeout(void)
{
}

/* The node keeps the client's time. Here all of a cursor is one statement, with the pauses between its fetches. */
void visitors_leave_time_to_node(void)
{
    RegisterTimeout(STATEMENT_TIMEOUT, ignore_timeout);
}

void visitors_init(void)
{
    replace_builtin(F_TO_REGCLASS, to_lasting_regclass);
    replace_builtin(F_REGCLASSIN, lasting_regclassin);
    replace_builtin(F_REGCLASSOUT, unhidden_regclassout);
    replace_builtin(F_REGCLASS, lasting_text_regclass);
    replace_builtin(F_PG_INDEXES_SIZE, known_pg_indexes_size);
    replace_builtin(F_PG_RELATION_SIZE_REGCLASS_TEXT, known_pg_relation_size);
    replace_builtin(F_PG_TABLE_SIZE, known_pg_table_size);
    replace_builtin(F_PG_TOTAL_RELATION_SIZE, known_pg_total_relation_size);
    next_planner_hook = planner_hook;
    planner_hook = on_plan;
    next_paths_hook = create_upper_paths_hook;
    create_upper_paths_hook = on_paths;
}
