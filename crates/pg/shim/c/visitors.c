/*
 * Makes a backend of a query node's PostgreSQL stand in for a client's session, which began at another position and
 * may be filling a temporary table.
 */
#include "shim.h"

#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "optimizer/planner.h"
#include "utils/guc.h"
#include "utils/guc_tables.h"

/* The query node knows this code. */
#define MODIFIERS MAKE_SQLSTATE('T', 'M', '0', '0', '1')

static planner_hook_type next_planner_hook;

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

static PlannedStmt *plan_for_table(Query *query, const char *text, int options, ParamListInfo parameters)
{
    StringInfo modifiers = makeStringInfo();
    PlannedStmt *plan;
    ListCell *cell;

    /* The client's query is the first. Those of its functions make no table. */
    planner_hook = next_planner_hook;
    plan = planner(query, text, options, parameters);
    foreach (cell, plan->planTree->targetlist) {
        TargetEntry *column = lfirst(cell);

        if (!column->resjunk)
            appendStringInfo(modifiers, "%d ", exprTypmod((Node *) column->expr));
    }
    ereport(ERROR, errcode(MODIFIERS), errmsg("%s", modifiers->data));
}

/* PostgreSQL takes a new table's modifiers from the plan. The next query is only planned, and fails with a list of them. */
void visitors_tell_modifiers(void)
{
    next_planner_hook = planner_hook;
    planner_hook = plan_for_table;
}
