/*
 * Keeps prepared statements from executing each other in a circle, or in a long chain.
 *
 * PostgreSQL follows such links without checking its stack, to describe, explain or log a statement,
 * and a crash ends the incarnation. Only a Parse message can store an EXECUTE.
 */
#include "pooling.h"

#include "commands/prepare.h"
#include "parser/analyze.h"

static post_parse_analyze_hook_type next_analysis_hook;

/* The name of the statement that this one executes, if any. Takes it raw or analysed. */
static const char *executed_by(Node *statement)
{
    if (statement == NULL)
        return NULL;
    switch (nodeTag(statement)) {
    case T_ExecuteStmt:
        return ((ExecuteStmt *) statement)->name;
    case T_RawStmt:
        return executed_by(((RawStmt *) statement)->stmt);
    case T_Query:
        return executed_by(((Query *) statement)->utilityStmt);
    case T_ExplainStmt:
        return executed_by(((ExplainStmt *) statement)->query);
    case T_CreateTableAsStmt:
        return executed_by(((CreateTableAsStmt *) statement)->query);
    default:
        return NULL;
    }
}

static const char *executed_by_prepared(const PreparedStatement *statement)
{
    return statement ? executed_by((Node *) statement->plansource->raw_parse_tree) : NULL;
}

static void refuse_if_it_executes(const char *name, bool must_exist)
{
    if (name != NULL && executed_by_prepared(FetchPreparedStatement(name, must_exist)) != NULL)
        ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
                errmsg("Tidemark does not support EXECUTE of \"%s\", which itself executes a prepared statement", name),
                errhint("Deallocate it, and execute that statement directly."));
}

/*
 * The new statement's own name is not known here. It cannot be its target's, which exists. It may be one
 * that others execute, and then no further link is made until that chain is gone.
 */
static void on_analysis(ParseState *state, Query *query, JumbleState *jumble)
{
    bool is_parse_message = state->p_coerce_param_hook != NULL;
    const char *target = is_parse_message ? executed_by((Node *) query) : NULL;
    HASH_SEQ_STATUS scan;

    if (next_analysis_hook)
        next_analysis_hook(state, query, jumble);
    if (target == NULL)
        return;
    refuse_if_it_executes(target, true);
    hash_seq_init(&scan, find_table("Prepared Queries"));
    for (PreparedStatement *statement; (statement = hash_seq_search(&scan)) != NULL;)
        refuse_if_it_executes(executed_by_prepared(statement), false);
}

void chains_init(void)
{
    next_analysis_hook = post_parse_analyze_hook;
    post_parse_analyze_hook = on_analysis;
}
