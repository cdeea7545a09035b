/*
 * Lets a backend of a query node's PostgreSQL run as a role that was made after its position.
 *
 * The node logs in as the founder, and names the role before anything else. The catalogs lack that, so it has only what
 * everybody had then, and the relations that the node says it may read in full today.
 */
#include "shim.h"

#include "catalog/pg_collation.h"
#include "catalog/pg_type.h"
#include "executor/executor.h"
#include "nodes/makefuncs.h"
#include "nodes/nodeFuncs.h"
#include "utils/builtins.h"
#include "utils/memutils.h"

static ExecutorStart_hook_type next_start_hook;

static Oid reader;
static NameData login_name, reader_name;
static List *granted;

/* What a view reads is checked as its owner, and stays so. */
static void waive_granted(List *permissions)
{
    ListCell *cell;

    foreach (cell, permissions) {
        Permissions *wanted = lfirst(cell);

        if (GetUserId() == reader && !OidIsValid(wanted->checkAsUser) && list_member_oid(granted, wanted->relid))
            wanted->requiredPerms &= ~ACL_SELECT;
    }
}

static void on_start(QueryDesc *query, int flags)
{
    waive_granted(plans_permissions(query->plannedstmt));
    (next_start_hook ? next_start_hook : standard_ExecutorStart)(query, flags);
}

/* `arguments` are the names of the session's role and the current one, and then their oids with those of the relations. */
void newcomers_become(List *arguments)
{
    char *numbers = strVal(&lthird_node(A_Const, arguments)->val);
    Oid login = strtoul(numbers, &numbers, 10);
    MemoryContext outer = MemoryContextSwitchTo(TopMemoryContext);

    reader = strtoul(numbers, &numbers, 10);
    for (Oid relation; (relation = strtoul(numbers, &numbers, 10)) != InvalidOid;)
        granted = lappend_oid(granted, relation);
    MemoryContextSwitchTo(outer);
    namestrcpy(&login_name, strVal(&linitial_node(A_Const, arguments)->val));
    namestrcpy(&reader_name, strVal(&lsecond_node(A_Const, arguments)->val));
    SetSessionAuthorization(login, false);
    SetCurrentRoleId(reader, false);
    next_start_hook = ExecutorStart_hook;
    ExecutorStart_hook = on_start;
}

static Node *adapted(Node *node, void *unused)
{
    SQLValueFunction *call = (SQLValueFunction *) node;

    if (node == NULL)
        return NULL;
    if (IsA(node, Query)) {
        waive_granted(querys_permissions((Query *) node));
        return (Node *) query_tree_mutator((Query *) node, adapted, unused, 0);
    }
    if (IsA(node, SQLValueFunction) && call->op >= SVFOP_CURRENT_ROLE && call->op <= SVFOP_SESSION_USER)
        return (Node *) makeConst(NAMEOID, -1, C_COLLATION_OID, NAMEDATALEN,
                                  NameGetDatum(call->op == SVFOP_SESSION_USER ? &login_name : &reader_name), false, false);
    return expression_tree_mutator(node, adapted, unused);
}

/* `current_user` and the like would fail to find the role, and the planner checks views itself. */
Query *newcomers_adapt(Query *query)
{
    return GetUserId() == reader ? (Query *) adapted((Node *) query, NULL) : query;
}
