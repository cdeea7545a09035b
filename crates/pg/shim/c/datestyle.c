/*
 * Completes a DateStyle that ALTER SYSTEM stores. One that names only the format, or only the order of day and month,
 * takes the rest from its predecessor at a reload, and from the default at a start. So it would mean one thing to
 * this primary, and another to the next and to the query nodes.
 */
#include "shim.h"

#include "nodes/parsenodes.h"
#include "nodes/plannodes.h"
#include "utils/guc.h"

/* How the words begin that give each part. German gives an order too, unless another word does. */
static const char *const FORMATS[] = {"ISO", "SQL", "Postgres", "German", NULL};
static const char *const ORDERS[] = {"YMD", "DMY", "NonEuro", "Euro", "MDY", "US", NULL};

static const char *word_among(const char *style, const char *const *words)
{
    while (*words != NULL && strcasestr(style, *words) == NULL)
        words++;
    return *words;
}

static const char *order_in(const char *style)
{
    const char *word = word_among(style, ORDERS);

    return word == NULL && strcasestr(style, "German") ? "DMY" : word;
}

static const char *stored_style(void)
{
    ConfigVariable *first = NULL, *last = NULL;

    ParseConfigFile(PG_AUTOCONF_FILENAME, false, NULL, 0, 0, LOG, &first, &last);
    while (first != NULL && (first->name == NULL || pg_strcasecmp(first->name, "datestyle") != 0))
        first = first->next;
    return first != NULL ? first->value : "";
}

PlannedStmt *datestyle_complete(PlannedStmt *plan)
{
    VariableSetStmt *set = castNode(AlterSystemStmt, plan->utilityStmt)->setstmt;
    const char *style, *rest;
    A_Const *added;

    if (set->kind != VAR_SET_VALUE || pg_strcasecmp(set->name, "datestyle") != 0)
        return plan;
    style = ExtractSetVariableArgs(set);
    rest = order_in(style) == NULL              ? order_in(stored_style())
           : word_among(style, FORMATS) == NULL ? word_among(stored_style(), FORMATS)
                                                : NULL;
    if (rest == NULL || strcasestr(style, "default"))
        return plan;
    plan = copyObject(plan);
    set = castNode(AlterSystemStmt, plan->utilityStmt)->setstmt;
    added = makeNode(A_Const);
    added->val.sval = *makeString(pstrdup(rest));
    set->args = lappend(set->args, added);
    return plan;
}
