/*
 * Says whether a query means the same in another session of the same role with the same settings, and writes it as SQL for one.
 *
 * It must read only lasting tables that have no policies, and call only PostgreSQL's own functions that go by nothing but
 * their arguments and those settings. The clock and the parameters are written into it as constants.
 */
#include "shim.h"

#include "catalog/pg_class.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "executor/executor.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "utils/datum.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/ruleutils.h"
#include "utils/syscache.h"
#include "utils/typcache.h"

/* Stable only for the sake of settings. So are the functions of dates, timestamps and intervals. */
static const char *const BY_SETTINGS[] = {
    "anytextcat", "array_out", "array_to_json", "array_to_string", "concat", "concat_ws", "enum_out", "format", "json_agg",
    "json_build_array", "json_build_object", "json_object_agg", "jsonb_agg", "jsonb_build_array", "jsonb_build_object",
    "jsonb_object_agg", "make_timestamptz", "quote_literal", "quote_nullable", "row_to_json", "textanycat", "to_char", "to_date",
    "to_json", "to_jsonb", "to_number", "to_timestamp",
};

typedef struct Verdict {
    const char *objection;
    bool reads_table;
    /* A subquery's whole row has its columns' names, and the printing makes those unique. */
    bool uses_record, may_rename;
} Verdict;

static bool object(Verdict *verdict, const char *objection)
{
    verdict->objection = objection;
    return true;
}

static bool goes_by_settings(Oid function)
{
    const char *name = get_func_name(function);
    bool takes_moment = false;
    Oid *types;
    int count;

    for (size_t at = 0; at < lengthof(BY_SETTINGS); at++) {
        if (strcmp(name, BY_SETTINGS[at]) == 0)
            return true;
    }
    get_func_signature(function, &types, &count);
    for (int at = 0; at < count; at++)
        takes_moment |= types[at] == DATEOID || types[at] == TIMESTAMPOID || types[at] == TIMESTAMPTZOID || types[at] == INTERVALOID;
    /* With one argument, that counts from today. */
    return takes_moment && !(count == 1 && strcmp(name, "age") == 0);
}

static bool objects_to_function(Oid function, void *verdict)
{
    const char volatility = func_volatile(function);

    if (function < FirstNormalObjectId && (volatility == PROVOLATILE_IMMUTABLE || (volatility == PROVOLATILE_STABLE && goes_by_settings(function))))
        return false;
    return object(verdict, psprintf("it calls %s", get_func_name(function)));
}

static bool has_namesakes(List *names)
{
    ListCell *one, *other;

    foreach (one, names) {
        for_each_from (other, names, foreach_current_index(one) + 1) {
            if (equal(lfirst(one), lfirst(other)))
                return true;
        }
    }
    return false;
}

static bool objects_to_source(RangeTblEntry *source, Verdict *verdict)
{
    HeapTuple row;
    bool has_policies;

    if (source->rtekind != RTE_RELATION && (source->rtekind != RTE_JOIN || source->alias != NULL) && source->eref != NULL)
        verdict->may_rename |= has_namesakes(source->eref->colnames);
    if (source->rtekind == RTE_NAMEDTUPLESTORE || source->tablesample != NULL || source->security_barrier)
        return object(verdict, "it reads a transition table, a sample or a security barrier");
    if (source->rtekind != RTE_RELATION)
        return false;
    row = SearchSysCache1(RELOID, ObjectIdGetDatum(source->relid));
    has_policies = ((Form_pg_class) GETSTRUCT(row))->relrowsecurity;
    ReleaseSysCache(row);
    verdict->reads_table = true;
    if (source->relid >= FirstNormalObjectId && !has_policies && get_rel_persistence(source->relid) == RELPERSISTENCE_PERMANENT)
        return false;
    return object(verdict, psprintf("%s is a catalog, is not logged, or has row security", get_rel_name(source->relid)));
}

static bool becomes_constant(Node *node)
{
    const Oid function = IsA(node, FuncExpr) ? ((FuncExpr *) node)->funcid : InvalidOid;

    return IsA(node, SQLValueFunction) || (IsA(node, Param) && ((Param *) node)->paramkind == PARAM_EXTERN) || function == F_NOW ||
           function == F_TRANSACTION_TIMESTAMP || function == F_STATEMENT_TIMESTAMP;
}

/* Such as regclass, whose text goes by the search path. */
static bool holds_names(Oid type)
{
    const Oid names[] = {REGCLASSOID, REGCOLLATIONOID, REGCONFIGOID, REGDICTIONARYOID, REGOPERATOROID, REGOPEROID, REGPROCEDUREOID, REGPROCOID, REGTYPEOID};
    const Oid base = getBaseType(type), part = type_is_range(base) ? get_range_subtype(base) : get_element_type(base);
    bool holds = OidIsValid(part) && holds_names(part);

    for (size_t at = 0; at < lengthof(names); at++)
        holds |= base == names[at];
    if (get_typtype(base) == TYPTYPE_COMPOSITE) {
        const TupleDesc fields = lookup_rowtype_tupdesc_copy(base, -1);

        for (int at = 0; at < fields->natts; at++)
            holds |= !TupleDescAttr(fields, at)->attisdropped && holds_names(TupleDescAttr(fields, at)->atttypid);
    }
    return holds;
}

/* Any other node has the type of its arguments, or one of PostgreSQL's that holds no names. */
static bool brings_type(Node *node)
{
    return IsA(node, Var) || IsA(node, Const) || IsA(node, Param) || IsA(node, FuncExpr) || IsA(node, RelabelType) || IsA(node, CoerceViaIO);
}

/* NULLIF, CASE, IS DISTINCT FROM and USING are printed without their operator's schema. */
static bool has_users_operator(Node *node)
{
    ListCell *cell;

    if (IsA(node, RowCompareExpr)) {
        foreach (cell, ((RowCompareExpr *) node)->opnos) {
            if (lfirst_oid(cell) >= FirstNormalObjectId)
                return true;
        }
    }
    return (IsA(node, OpExpr) || IsA(node, DistinctExpr) || IsA(node, NullIfExpr)) && ((OpExpr *) node)->opno >= FirstNormalObjectId;
}

/* That of the alias of a USING is put together from its columns. */
static bool is_whole_row(Node *node)
{
    return IsA(node, Var) ? ((Var *) node)->varattno == InvalidAttrNumber : IsA(node, RowExpr) && ((RowExpr *) node)->row_format == COERCE_IMPLICIT_CAST;
}

static bool objects_to(Node *node, void *context)
{
    Verdict *verdict = context;

    if (node == NULL)
        return false;
    verdict->uses_record |= is_whole_row(node) && exprType(node) == RECORDOID;
    verdict->may_rename |= IsA(node, JoinExpr) && ((JoinExpr *) node)->usingClause != NIL;
    if (brings_type(node) && holds_names(exprType(node)))
        return object(verdict, "it has a value of a type such as regclass");
    /* The view has become a subquery, whose row has other names. */
    if (IsA(node, Var) && ((Var *) node)->varattno == InvalidAttrNumber && get_rel_relkind(get_typ_typrelid(exprType(node))) == RELKIND_VIEW)
        return object(verdict, "it uses a view's whole row");
    if (becomes_constant(node))
        return false;
    if (IsA(node, RangeTblEntry))
        return objects_to_source((RangeTblEntry *) node, verdict);
    if (IsA(node, Query)) {
        Query *query = (Query *) node;

        if (query->commandType != CMD_SELECT || query->rowMarks != NIL)
            return object(verdict, "it changes or locks rows");
        return query_tree_walker(query, objects_to, verdict, QTW_EXAMINE_RTES_BEFORE);
    }
    /* Its constraints may call anything. */
    if (IsA(node, CoerceToDomain))
        return object(verdict, "it casts to a domain");
    if (check_functions_in_node(node, objects_to_function, verdict))
        return true;
    return has_users_operator(node) ? object(verdict, "it uses an operator that a user has made") : expression_tree_walker(node, objects_to, verdict);
}

/* NULL if there is none, and empty for a query that reads no table. The query has been rewritten. */
const char *portable_objection(Query *query)
{
    Verdict verdict = {0};

    if (!objects_to((Node *) query, &verdict) && verdict.uses_record && verdict.may_rename)
        object(&verdict, "it uses a subquery's whole row, and some columns share a name");
    return verdict.objection != NULL || verdict.reads_table ? verdict.objection : "";
}

static Node *with_constants(Node *node, void *state)
{
    ListCell *cell;

    if (node == NULL)
        return NULL;
    if (becomes_constant(node)) {
        const Oid type = exprType(node);
        const int16 length = get_typlen(type);
        bool is_null;
        Datum value = ExecEvalExpr(ExecInitExpr((Expr *) node, NULL), GetPerTupleExprContext((EState *) state), &is_null);

        return (Node *) makeConst(type, exprTypmod(node), exprCollation(node), length,
                                  is_null ? 0 : datumCopy(value, get_typbyval(type), length), is_null, get_typbyval(type));
    }
    if (!IsA(node, Query))
        return expression_tree_mutator(node, with_constants, state);
    node = (Node *) query_tree_mutator((Query *) node, with_constants, state, 0);
    /* 15 prints `ORDER BY name` for a column that it reads, even if the result has another of that name. */
    foreach (cell, ((Query *) node)->targetList)
        lfirst_node(TargetEntry, cell)->resname = psprintf("tidemark result %d", foreach_current_index(cell) + 1);
    /* So whoever reads the result names its columns. That also names a view, which has become a subquery. */
    foreach (cell, ((Query *) node)->cteList)
        lfirst_node(CommonTableExpr, cell)->aliascolnames = lfirst_node(CommonTableExpr, cell)->ctecolnames;
    foreach (cell, ((Query *) node)->rtable) {
        RangeTblEntry *source = lfirst(cell);

        if (source->rtekind == RTE_SUBQUERY)
            source->alias = source->eref;
    }
    return node;
}

/* For a search path of `pg_catalog` alone. Its constants read the same in any style. */
char *portable_text(Query *query, EState *state)
{
    const char *const settings[][2] = {{"search_path", "pg_catalog"}, {"DateStyle", "ISO"}, {"IntervalStyle", "iso_8601"}, {"extra_float_digits", "3"}};
    Query *whole = (Query *) with_constants((Node *) copyObject(query), state);
    const int level = NewGUCNestLevel();
    char *text;

    for (size_t at = 0; at < lengthof(settings); at++)
        set_config_option(settings[at][0], settings[at][1], PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
    text = pg_get_querydef(whole, false);
    AtEOXact_GUC(false, level);
    return text;
}
