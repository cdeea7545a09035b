/*
 * The unnamed statement. It moves as a named one does, with the types that its client was told.
 *
 * Only a message can make PostgreSQL set or drop it. So a session that moves in has an empty one
 * parsed by exchange.c, and that is filled in here.
 */
#include "pooling.h"

#include "utils/memutils.h"
#include "utils/plancache.h"

/* A session whose unnamed statement is longer stays where it is. */
#define UNNAMED_BYTES_MAX (1 << 20)

/* PostgreSQL's list, in which the plan that was saved last comes last. */
static dlist_node *saved_plans;

static CachedPlanSource *unnamed;
static MemoryContextCallback on_drop;
static bool has_changed;

/* What the session that moves in has brought, until it has been filled in. */
static StringInfoData due;

void unnamed_begin(void)
{
    MemoryContext outer = MemoryContextSwitchTo(TopMemoryContext);
    CachedPlanSource *sample = CreateCachedPlan(NULL, "", CMDTAG_UNKNOWN);

    sample->is_complete = true;
    SaveCachedPlan(sample);
    saved_plans = sample->node.next;
    DropCachedPlan(sample);
    initStringInfo(&due);
    MemoryContextSwitchTo(outer);
}

CachedPlanSource *last_saved_plan(void)
{
    return dlist_container(CachedPlanSource, node, saved_plans->prev);
}

/* The saved plan that owns this very text. */
CachedPlanSource *lasting_plan_of(const char *text)
{
    for (dlist_node *it = saved_plans->next; it != saved_plans; it = it->next) {
        CachedPlanSource *plan = dlist_container(CachedPlanSource, node, it);

        if (plan->query_string == text)
            return plan;
    }
    return NULL;
}

static void note_drop(void *unused pg_attribute_unused())
{
    unnamed = NULL;
    has_changed = true;
}

static void fill_in(const CachedPlanSource *built)
{
    MemoryContextSetParent(built->context, unnamed->context);
    unnamed->raw_parse_tree = built->raw_parse_tree;
    unnamed->query_string = built->query_string;
    unnamed->commandTag = built->commandTag;
    unnamed->param_types = built->param_types;
    unnamed->num_params = built->num_params;
    unnamed->resultDesc = built->resultDesc;
    unnamed->query_list = built->query_list;
    unnamed->is_valid = built->is_valid;
}

/* Called when PostgreSQL says that a Parse of it is complete. */
void unnamed_note_parsed(void)
{
    unnamed = last_saved_plan();
    on_drop.func = note_drop;
    MemoryContextRegisterResetCallback(unnamed->context, &on_drop);
    has_changed = !unnamed_is_due();
    if (unnamed_is_due())
        fill_in(statements_build(due));
    resetStringInfo(&due);
}

bool unnamed_report(StringInfo report)
{
    StringInfoData body;

    if (!has_changed)
        return true;
    if (unnamed != NULL && statements_size_of(unnamed) > UNNAMED_BYTES_MAX)
        return false;
    initStringInfo(&body);
    if (unnamed != NULL)
        statements_write(&body, unnamed, false);
    add_section(report, SECTION_UNNAMED, body.data, body.len);
    has_changed = false;
    return true;
}

void unnamed_resume(StringInfo section)
{
    appendBinaryStringInfo(&due, section->data, section->len);
}

bool unnamed_is_due(void)
{
    return due.len > 0;
}

bool unnamed_exists(void)
{
    return unnamed != NULL;
}
