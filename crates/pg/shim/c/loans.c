/*
 * What a view lends in a query node's PostgreSQL, at a position that the session has named.
 *
 * One row may decide who sees another, as a list of members does, and in the past that would go by who was let in
 * then. So a view lends its owner's privileges only if it reads one table, once, consults nothing else, and takes each
 * row by itself. Last of all it may total them, if nothing chooses by those totals.
 */
#include "shim.h"

#include "access/htup_details.h"
#include "access/relation.h"
#include "access/transam.h"
#include "catalog/pg_class.h"
#include "catalog/pg_language.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_proc.h"
#include "miscadmin.h"
#include "nodes/nodeFuncs.h"
#include "rewrite/rewriteHandler.h"
#include "rewrite/rewriteManip.h"
#include "utils/acl.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/rls.h"
#include "utils/syscache.h"

/* The most that is done to some rows before the reader gets them. */
typedef enum Use { SHOWN, ONE_BY_ONE, COMBINED } Use;

typedef struct Loan {
    /* The view whose query is being walked, and how many others are around it. */
    Oid view;
    int depth;
    /* Whatever else is consulted counts as one more. */
    int reads;
    /* Of the rows that the query which is being walked reads. */
    Use use;
    /* The outermost view names something that the reader could not read. */
    bool is_used;
} Loan;

/* Parts of the names of PostgreSQL's own functions that look up rights, or read a table of the caller's choice. */
static const char *const CONSULTING[] = {"has_", "_description", "_to_xml", "pg_get_", "row_security_", "to_reg"};

/* Aggregates whose result does not hold several rows' values, for a function to pick from. */
static const char *const TOTALS[] = {"avg", "count", "max", "min", "sum"};

static void walk_view(Oid view, Loan *loan);

static bool may_consult(Oid function, void *unused pg_attribute_unused())
{
    HeapTuple row = SearchSysCache1(PROCOID, function);
    Form_pg_proc it;
    bool consults;

    if (row == NULL)
        return true;
    it = (Form_pg_proc) GETSTRUCT(row);
    consults = function >= FirstNormalObjectId && (it->prolang != ClanguageId || it->provolatile != PROVOLATILE_IMMUTABLE);
    for (size_t index = 0; index < lengthof(CONSULTING) && it->provolatile != PROVOLATILE_IMMUTABLE; index++)
        consults |= strstr(NameStr(it->proname), CONSULTING[index]) != NULL;
    ReleaseSysCache(row);
    return consults;
}

static bool may_read_all(Oid relation)
{
    return pg_class_aclcheck(relation, GetUserId(), ACL_SELECT) == ACLCHECK_OK &&
           pg_namespace_aclcheck(get_rel_namespace(relation), GetUserId(), ACL_USAGE) == ACLCHECK_OK &&
           check_enable_rls(relation, InvalidOid, true) != RLS_ENABLED;
}

/* Whether it is one total, changed only by constants and the count of rows, as in `round(sum(n) / count(*), 2)`. */
static bool is_one_total(Node *node, int *totals)
{
    ListCell *cell;
    bool is_known = false;

    check_stack_depth();
    if (IsA(node, Aggref)) {
        for (size_t index = 0; index < lengthof(TOTALS); index++)
            is_known |= strcmp(get_func_name(((Aggref *) node)->aggfnoid), TOTALS[index]) == 0;
        *totals += !((Aggref *) node)->aggstar || ((Aggref *) node)->aggfilter != NULL;
        return is_known && *totals <= 1;
    }
    if (!IsA(node, FuncExpr) && !IsA(node, OpExpr) && !IsA(node, CoalesceExpr))
        return IsA(node, Const);
    foreach (cell, IsA(node, FuncExpr) ? ((FuncExpr *) node)->args
                   : IsA(node, OpExpr) ? ((OpExpr *) node)->args
                                       : ((CoalesceExpr *) node)->args) {
        if (!is_one_total(lfirst(cell), totals))
            return false;
    }
    return true;
}

/* What a query does to the rows that it reads, given what is done to its own. */
static Use use_in(Query *query, Use of_result)
{
    List *from = query->jointree->fromlist;
    bool only_shows = of_result == SHOWN && query->jointree->quals == NULL && query->cteList == NIL &&
                      list_length(from) == 1 && IsA(linitial(from), RangeTblRef);
    ListCell *cell;

    if (of_result == COMBINED || (query->hasAggs && of_result != SHOWN) || query->havingQual || query->hasWindowFuncs ||
        query->hasDistinctOn || query->limitCount || query->limitOffset || query->setOperations)
        return COMBINED;
    foreach (cell, query->targetList) {
        Node *value = (Node *) lfirst_node(TargetEntry, cell)->expr;
        int totals = 0;

        only_shows &= IsA(value, Var);
        if (!IsA(value, Aggref) && contain_aggs_of_level(value, 0) && !is_one_total(value, &totals))
            return COMBINED;
    }
    return only_shows ? SHOWN : ONE_BY_ONE;
}

static bool walk(Node *node, void *context)
{
    Loan *loan = context;

    if (node == NULL)
        return false;
    if (IsA(node, Query) || IsA(node, SubLink)) {
        Use outer = loan->use;

        loan->use = IsA(node, Query) ? use_in((Query *) node, outer) : COMBINED;
        if (IsA(node, Query))
            query_tree_walker((Query *) node, walk, loan, QTW_EXAMINE_RTES_BEFORE);
        else
            expression_tree_walker(node, walk, loan);
        loan->use = outer;
        return false;
    }
    if (IsA(node, RangeTblEntry)) {
        RangeTblEntry *entry = (RangeTblEntry *) node;

        loan->reads += entry->rtekind == RTE_CTE && loan->use == COMBINED;
        /* In 15 a view's query lists the view itself. */
        if (entry->rtekind != RTE_RELATION || entry->relid == loan->view)
            return false;
        loan->is_used |= loan->depth == 1 && !may_read_all(entry->relid);
        if (entry->relkind == RELKIND_VIEW && entry->relid >= FirstNormalObjectId && loan->reads < 2)
            walk_view(entry->relid, loan);
        else
            loan->reads += loan->use == COMBINED ? 2 : 1;
        return false;
    }
    if (IsA(node, CommonTableExpr))
        loan->reads += ((CommonTableExpr *) node)->cterefcount > 1 || ((CommonTableExpr *) node)->cterecursive;
    else if (IsA(node, CoerceToDomain) || check_functions_in_node(node, may_consult, NULL))
        loan->reads++;
    return expression_tree_walker(node, walk, loan);
}

static void walk_view(Oid view, Loan *loan)
{
    Relation relation = relation_open(view, AccessShareLock);
    Oid outer = loan->view;

    check_stack_depth();
    CHECK_FOR_INTERRUPTS();
    if (loan->depth > 0 || !RelationHasSecurityInvoker(relation)) {
        loan->view = view;
        loan->depth++;
        walk((Node *) get_view_query(relation), loan);
        loan->depth--;
        loan->view = outer;
    }
    relation_close(relation, NoLock);
}

void loans_check(Oid relation)
{
    Loan loan = {0};

    if (relation < FirstNormalObjectId || get_rel_relkind(relation) != RELKIND_VIEW)
        return;
    walk_view(relation, &loan);
    if (loan.is_used && loan.reads > 1)
        ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
                errmsg("at an earlier position, the view \"%s\" takes your own privileges on what it reads, since it "
                       "lets one row or table decide about another",
                       get_rel_name(relation)));
}
