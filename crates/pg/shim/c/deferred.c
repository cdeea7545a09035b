/*
 * Enters the name of a session's prepared statement in PostgreSQL's table only when something asks for it.
 *
 * A session brings dozens, and mostly uses one before it moves on. A message that is known to need one name, or none, gets
 * just that. Anything else that could look at the table first gets them all. Only a statement whose plan is here is
 * deferred, so entering it reads no catalog, and is safe in any state of a transaction.
 */
#include "pooling.h"

#include "commands/prepare.h"
#include "common/string.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"

/* A session that stays for longer is better served by the table. */
#define SEARCHES_MAX 32

typedef struct {
    const char *name;
    /* NULL once it has been entered. */
    CachedPlanSource *plan;
    TimestampTz prepared_at;
    bool from_sql;
} Deferred;

static Deferred names[SESSION_STATEMENTS_MAX];
static int name_count, deferred_count, search_count;

/* Those of the last session. */
void deferred_forget(void)
{
    name_count = deferred_count = search_count = 0;
}

/* The name must last until it is forgotten. No other name may have the plan, which so cannot be dropped meanwhile. */
void deferred_add(const char *name, CachedPlanSource *plan, TimestampTz prepared_at, bool from_sql)
{
    if (name_count == SESSION_STATEMENTS_MAX)
        elog(FATAL, "the gateway sent too many prepared statements");
    names[name_count++] = (Deferred) {name, plan, prepared_at, from_sql};
    deferred_count++;
}

int deferred_left(void)
{
    return deferred_count;
}

static void enter(Deferred *name)
{
    PreparedStatement *statement = hash_search(statements_table(), name->name, HASH_ENTER, NULL);

    statement->plansource = name->plan;
    statement->prepare_time = name->prepared_at;
    statement->from_sql = name->from_sql;
    name->plan = NULL;
    deferred_count--;
}

void deferred_enter_all(void)
{
    for (int i = 0; i < name_count && deferred_count > 0; i++) {
        if (names[i].plan != NULL)
            enter(&names[i]);
    }
}

/* A command may name another statement, which PostgreSQL looks up before it calls any hook. */
static bool names_no_other(const CachedPlanSource *plan)
{
    switch (plan->commandTag) {
    case CMDTAG_SELECT:
    case CMDTAG_INSERT:
    case CMDTAG_UPDATE:
    case CMDTAG_DELETE:
    case CMDTAG_MERGE:
        return true;
    default:
        return plan->raw_parse_tree != NULL && IsA(plan->raw_parse_tree->stmt, TransactionStmt);
    }
}

/* Returns false if that may not be enough. PostgreSQL converts a name from the client's encoding, and cuts a long one. */
static bool enter_named(const char *wanted)
{
    if (wanted[0] == '\0')
        return true;
    if (++search_count > SEARCHES_MAX || !pg_is_ascii(wanted))
        return false;
    for (Deferred *name = names; name < names + name_count; name++) {
        if (strcmp(name->name, wanted) != 0)
            continue;
        if (name->plan != NULL && !names_no_other(name->plan))
            return false;
        if (name->plan != NULL)
            enter(name);
        return true;
    }
    return false;
}

/* The text that begins at `at`, or NULL if its end has not arrived. */
static const char *text_at(const char *at, const char *end)
{
    return at != NULL && at < end && memchr(at, '\0', end - at) != NULL ? at : NULL;
}

static const char *text_after(const char *text, const char *end)
{
    return text != NULL ? text_at(text + strlen(text) + 1, end) : NULL;
}

/* For log_statement, PostgreSQL looks up what is executed before it analyses anything. */
static bool executes_nothing(const char *query)
{
    return query != NULL && strcasestr(query, "execute") == NULL;
}

static bool enter_for(char type, const char *body, const char *end)
{
    const char *first = text_at(body, end), *second;

    switch (type) {
    case 'E':
    case 'H':
    case 'S':
        return true;
    case 'B':
        return (second = text_after(first, end)) != NULL && enter_named(second);
    case 'C':
    case 'D':
        return first != NULL && (first[0] == 'P' || (first[0] == 'S' && enter_named(first + 1)));
    case 'P':
        return first != NULL && first[0] == '\0' && executes_nothing(text_after(first, end));
    case 'Q':
        return executes_nothing(first);
    default:
        return false;
    }
}

/* Takes as much of the client's next message as has arrived. */
void deferred_before_message(char type, const char *body, size_t length)
{
    if (deferred_count > 0 && !enter_for(type, body, body + length))
        deferred_enter_all();
}

/* Called when a command is analysed, and again before it runs, since it may come from a saved plan. */
void deferred_before_command(Node *command)
{
    if (command != NULL && !IsA(command, TransactionStmt))
        deferred_enter_all();
}

static Datum list_all(PG_FUNCTION_ARGS)
{
    deferred_enter_all();
    return pg_prepared_statement(fcinfo);
}

void deferred_init(void)
{
    replace_builtin(F_PG_PREPARED_STATEMENT, list_all);
}
