/*
 * A session's prepared statements, whether by Parse or by PREPARE.
 *
 * A session takes along its names, and each name's definition: the text, and the types of the
 * parameters and of the result. A backend keeps a plan for each definition that it has met, and
 * enters those under the names of the session that moves in (deferred.c). A plan that it lacks starts out as one
 * that has been invalidated, so PostgreSQL itself analyses it when it is first used.
 */
#include "pooling.h"

#include "catalog/pg_type.h"
#include "commands/prepare.h"
#include "common/cryptohash.h"
#include "common/sha2.h"
#include "parser/analyze.h"
#include "parser/parser.h"
#include "tcop/tcopprot.h"
#include "tcop/utility.h"
#include "utils/memutils.h"
#include "utils/resowner.h"
#include "utils/syscache.h"
#include "utils/timestamp.h"

/* A session with more stays where it is. */
#define SESSION_BYTES_MAX (1 << 20)

/* A backend that has met more is replaced. */
#define DEFINITIONS_MAX 2048
#define DEFINITION_BYTES_MAX (4 << 20)

typedef struct {
    char id[DEFINITION_ID_BYTES];
    char *body;
    int body_bytes;
    /* The plan that outlives sessions, if there is one. */
    CachedPlanSource *plan;
    /* The plan's constants were read no earlier than this. */
    TimestampTz read_since;
    /* The last session that had the plan under a name. */
    uint64 named_by;
} Definition;

/* Lives in a plan's memory, and says what the plan is of. */
typedef struct {
    MemoryContextCallback on_drop;
    CachedPlanSource *plan;
    Definition *definition;
} Label;

static post_parse_analyze_hook_type next_analysis_hook;

static HTAB *definitions, *prepared;
static size_t definition_bytes;

static uint64 session_number = 1;

static long reported_count;
static bool has_dropped;

/* The section that the session came with, which has its names. */
static StringInfoData brought;

static void on_analysis(ParseState *state, Query *query, JumbleState *jumble)
{
    deferred_before_command(query->utilityStmt);
    if (next_analysis_hook)
        next_analysis_hook(state, query, jumble);
    /* A text is parsed again in each backend, and always by the standard. */
    if (!standard_conforming_strings)
        session_pin();
    readings_note_query(state, query);
}

/* An id is a hash already. */
static uint32 hash_of_id(const void *id, Size length pg_attribute_unused())
{
    uint32 hash;

    memcpy(&hash, id, sizeof(hash));
    return hash;
}

/* NULL until PostgreSQL has stored a statement. */
HTAB *statements_table(void)
{
    return prepared ?: (prepared = find_table("Prepared Queries"));
}

void statements_begin(void)
{
    HASHCTL shape = {.keysize = DEFINITION_ID_BYTES, .entrysize = sizeof(Definition), .hash = hash_of_id};
    MemoryContext outer = MemoryContextSwitchTo(TopMemoryContext);

    initStringInfo(&brought);
    MemoryContextSwitchTo(outer);
    definitions = hash_create("tidemark definitions", 64, &shape, HASH_ELEM | HASH_FUNCTION);
    next_analysis_hook = post_parse_analyze_hook;
    post_parse_analyze_hook = on_analysis;
}

bool statements_are_worn(void)
{
    return hash_get_num_entries(definitions) > DEFINITIONS_MAX || definition_bytes > DEFINITION_BYTES_MAX;
}

static void on_drop(void *argument)
{
    Label *label = argument;

    if (label->definition->plan == label->plan)
        label->definition->plan = NULL;
    has_dropped = true;
}

static Definition *definition_of(const CachedPlanSource *plan)
{
    for (MemoryContextCallback *callback = plan->context->reset_cbs; callback != NULL; callback = callback->next) {
        if (callback->func == on_drop)
            return ((Label *) callback->arg)->definition;
    }
    return NULL;
}

/* The first plan of a definition is kept. Any other lasts only while its session stays. */
static void label(CachedPlanSource *plan, Definition *definition, TimestampTz prepared_at)
{
    Label *label = MemoryContextAlloc(plan->context, sizeof(Label));

    *label = (Label) {{.func = on_drop, .arg = label}, plan, definition};
    MemoryContextRegisterResetCallback(plan->context, &label->on_drop);
    if (definition->plan == NULL) {
        definition->plan = plan;
        definition->read_since = prepared_at;
        definition->named_by = session_number;
    }
}

/* The section is the id, then the body. */
static Definition *enter(const char *section, int length)
{
    bool is_known;
    Definition *definition = hash_search(definitions, section, HASH_ENTER, &is_known);

    if (!is_known) {
        definition->plan = NULL;
        definition->body_bytes = length - DEFINITION_ID_BYTES;
        definition->body = MemoryContextAlloc(TopMemoryContext, definition->body_bytes);
        memcpy(definition->body, section + DEFINITION_ID_BYTES, definition->body_bytes);
        definition_bytes += length;
    }
    return definition;
}

void statements_define(StringInfo section)
{
    enter(section->data, section->len);
}

void statements_write(StringInfo body, const CachedPlanSource *plan, bool from_sql)
{
    appendBinaryStringInfo(body, plan->query_string, strlen(plan->query_string) + 1);
    pq_sendbyte(body, from_sql);
    pq_sendint32(body, plan->raw_parse_tree ? plan->raw_parse_tree->stmt_location : 0);
    pq_sendint32(body, plan->num_params);
    for (int i = 0; i < plan->num_params; i++)
        pq_sendint32(body, plan->param_types[i]);
    pq_sendint32(body, plan->resultDesc ? plan->resultDesc->natts : -1);
    for (int i = 0; plan->resultDesc && i < plan->resultDesc->natts; i++) {
        Form_pg_attribute column = TupleDescAttr(plan->resultDesc, i);

        appendBinaryStringInfo(body, NameStr(column->attname), strlen(NameStr(column->attname)) + 1);
        pq_sendint32(body, column->atttypid);
        pq_sendint32(body, column->atttypmod);
        pq_sendint32(body, column->attcollation);
    }
}

/* The id is a hash of the body, so that backends agree on it. */
static void write_id(StringInfo section)
{
    uint8 digest[PG_SHA256_DIGEST_LENGTH];
    pg_cryptohash_ctx *hash;
    /* Between transactions there is none, and the hash wants one. */
    ResourceOwner own = ResourceOwnerCreate(NULL, "tidemark"), before = CurrentResourceOwner;

    CurrentResourceOwner = own;
    hash = pg_cryptohash_create(PG_SHA256);
    if (pg_cryptohash_init(hash) < 0 || pg_cryptohash_update(hash, (uint8 *) section->data, section->len) < 0 ||
        pg_cryptohash_final(hash, digest, sizeof(digest)) < 0)
        elog(FATAL, "cannot hash a prepared statement");
    pg_cryptohash_free(hash);
    CurrentResourceOwner = before;
    ResourceOwnerDelete(own);
    memcpy(section->data, digest, DEFINITION_ID_BYTES);
}

static Definition *report_definition(StringInfo report, const PreparedStatement *statement)
{
    StringInfoData section;

    initStringInfo(&section);
    appendStringInfoSpaces(&section, DEFINITION_ID_BYTES);
    statements_write(&section, statement->plansource, statement->from_sql);
    write_id(&section);
    add_section(report, SECTION_DEFINITION, section.data, section.len);
    return enter(section.data, section.len);
}

/* Nearly that of its definition. */
size_t statements_size_of(const CachedPlanSource *plan)
{
    size_t bytes = strlen(plan->query_string) + plan->num_params * sizeof(Oid);

    for (int i = 0; plan->resultDesc && i < plan->resultDesc->natts; i++)
        bytes += strlen(NameStr(TupleDescAttr(plan->resultDesc, i)->attname)) + 1 + 3 * sizeof(Oid);
    return bytes;
}

static bool are_too_many(void)
{
    HASH_SEQ_STATUS scan;
    size_t bytes = 0;

    if (hash_get_num_entries(prepared) > SESSION_STATEMENTS_MAX)
        return true;
    hash_seq_init(&scan, prepared);
    for (PreparedStatement *statement; (statement = hash_seq_search(&scan)) != NULL;)
        bytes += statements_size_of(statement->plansource);
    return bytes > SESSION_BYTES_MAX;
}

bool statements_report(StringInfo report)
{
    HASH_SEQ_STATUS scan;
    StringInfoData ids, names;

    if (statements_table() == NULL || (!has_dropped && hash_get_num_entries(prepared) + deferred_left() == reported_count))
        return true;
    deferred_enter_all();
    if (are_too_many())
        return false;
    reported_count = hash_get_num_entries(prepared);
    has_dropped = false;

    /* The gateway reads the ids, and nothing after them. */
    initStringInfo(&ids);
    initStringInfo(&names);
    pq_sendint32(&ids, reported_count);
    hash_seq_init(&scan, prepared);
    for (PreparedStatement *statement; (statement = hash_seq_search(&scan)) != NULL;) {
        if (definition_of(statement->plansource) == NULL)
            label(statement->plansource, report_definition(report, statement), statement->prepare_time);
        appendBinaryStringInfo(&ids, definition_of(statement->plansource)->id, DEFINITION_ID_BYTES);
        appendBinaryStringInfo(&names, statement->stmt_name, strlen(statement->stmt_name) + 1);
        pq_sendint64(&names, statement->prepare_time);
        pq_sendbyte(&names, statement->from_sql);
    }
    appendBinaryStringInfo(&ids, names.data, names.len);
    add_section(report, SECTION_STATEMENTS, ids.data, ids.len);
    return true;
}

/* A text keeps its meaning, whatever has been SET since. For PREPARE, it is all that was sent with it. */
static RawStmt *parse(const char *text, bool from_sql, int location)
{
    bool was_standard = standard_conforming_strings;
    int sessions_backslash_quote = backslash_quote;
    List *statements;
    ListCell *cell;

    standard_conforming_strings = true;
    backslash_quote = BACKSLASH_QUOTE_ON;
    statements = raw_parser(text, RAW_PARSE_DEFAULT);
    standard_conforming_strings = was_standard;
    backslash_quote = sessions_backslash_quote;
    foreach (cell, statements) {
        RawStmt *raw = lfirst(cell);

        if (!from_sql)
            return raw;
        if (raw->stmt_location == location && IsA(raw->stmt, PrepareStmt)) {
            raw->stmt = ((PrepareStmt *) raw->stmt)->query;
            return raw;
        }
    }
    if (from_sql)
        elog(FATAL, "cannot find a prepared statement in its text");
    return NULL;
}

static TupleDesc read_result(StringInfo body)
{
    int count = pq_getmsgint(body, 4);
    TupleDesc result = count < 0 ? NULL : CreateTemplateTupleDesc(count);

    for (int number = 1; number <= count; number++) {
        const char *name = pq_getmsgrawstring(body);
        Oid type = pq_getmsgint(body, 4);

        /* Then the statement fails when it is used, and only then. */
        if (!SearchSysCacheExists1(TYPEOID, ObjectIdGetDatum(type)))
            type = UNKNOWNOID;
        TupleDescInitEntry(result, number, name, type, pq_getmsgint(body, 4), 0);
        TupleDescInitEntryCollation(result, number, pq_getmsgint(body, 4));
    }
    return result;
}

static bool needs_analysis(const CachedPlanSource *plan)
{
    return plan->raw_parse_tree != NULL && stmt_requires_parse_analysis(plan->raw_parse_tree);
}

/* Takes no lock on any table, and fails on nothing that has happened to one. */
CachedPlanSource *statements_build(StringInfoData body)
{
    const char *text = pq_getmsgrawstring(&body);
    bool from_sql = pq_getmsgbyte(&body);
    RawStmt *raw = parse(text, from_sql, pq_getmsgint(&body, 4));
    CachedPlanSource *plan = CreateCachedPlan(raw, text, raw ? CreateCommandTag(raw->stmt) : CMDTAG_UNKNOWN);
    int count = pq_getmsgint(&body, 4);
    Oid *types = palloc(count * sizeof(Oid));
    MemoryContext outer;

    for (int i = 0; i < count; i++)
        types[i] = pq_getmsgint(&body, 4);
    CompleteCachedPlan(plan, NIL, NULL, types, count, NULL, NULL, CURSOR_OPT_PARALLEL_OK, true);
    outer = MemoryContextSwitchTo(plan->context);
    plan->resultDesc = read_result(&body);
    MemoryContextSwitchTo(plan->query_context);
    if (needs_analysis(plan))
        plan->is_valid = false;
    else if (raw != NULL)
        plan->query_list = pg_analyze_and_rewrite_fixedparams(copyObjectImpl(raw), text, types, count, NULL);
    MemoryContextSwitchTo(outer);
    return plan;
}

static void remove_last_sessions(void)
{
    HASH_SEQ_STATUS scan;

    deferred_forget();
    if (statements_table() == NULL || hash_get_num_entries(prepared) == 0)
        return;
    hash_seq_init(&scan, prepared);
    for (PreparedStatement *statement; (statement = hash_seq_search(&scan)) != NULL;) {
        Definition *definition = definition_of(statement->plansource);

        if (definition == NULL || definition->plan != statement->plansource)
            DropCachedPlan(statement->plansource);
        hash_search(prepared, statement->stmt_name, HASH_REMOVE, NULL);
    }
}

/* They choose between a generic plan and custom ones, and outlive an invalidation. */
void statements_forget_costs(void)
{
    HASH_SEQ_STATUS scan;

    hash_seq_init(&scan, definitions);
    for (Definition *definition; (definition = hash_seq_search(&scan)) != NULL;) {
        CachedPlanSource *plan = definition->plan;

        if (plan != NULL) {
            plan->generic_cost = -1;
            plan->total_custom_cost = plan->num_custom_plans = plan->num_generic_plans = 0;
        }
    }
}

/* A constant such as 'today' must not be older than the session's statement. */
static void refresh(Definition *definition, TimestampTz prepared_at)
{
    if (definition->read_since >= prepared_at)
        return;
    definition->read_since = GetCurrentTimestamp();
    if (needs_analysis(definition->plan))
        definition->plan->is_valid = false;
}

static void enter_with_new_plan(const char *name, Definition *definition, TimestampTz prepared_at, bool from_sql)
{
    CachedPlanSource *plan;

    need_transaction();
    plan = statements_build((StringInfoData) {.data = definition->body, .len = definition->body_bytes});
    StorePreparedStatement(name, plan, from_sql);
    label(plan, definition, GetCurrentTimestamp());
    FetchPreparedStatement(name, true)->prepare_time = prepared_at;
}

void statements_resume(StringInfo section)
{
    const char *ids;
    bool has_built = false;
    int count;

    remove_last_sessions();
    session_number++;
    resetStringInfo(&brought);
    if (section->len > 0)
        appendBinaryStringInfo(&brought, section->data, section->len);
    count = brought.len > 0 ? pq_getmsgint(&brought, 4) : 0;
    ids = pq_getmsgbytes(&brought, count * DEFINITION_ID_BYTES);
    for (int i = 0; i < count; i++) {
        Definition *definition = hash_search(definitions, ids + i * DEFINITION_ID_BYTES, HASH_FIND, NULL);
        const char *name = pq_getmsgrawstring(&brought);
        TimestampTz prepared_at = pq_getmsgint64(&brought);
        bool from_sql = pq_getmsgbyte(&brought);

        if (definition == NULL)
            elog(FATAL, "the gateway has not defined the prepared statement \"%s\"", name);
        if (definition->plan != NULL && definition->named_by != session_number) {
            refresh(definition, prepared_at);
            definition->named_by = session_number;
            deferred_add(name, definition->plan, prepared_at, from_sql);
        } else {
            enter_with_new_plan(name, definition, prepared_at, from_sql);
            has_built = true;
        }
    }
    /* One of those may execute another. */
    if (has_built)
        deferred_enter_all();
    reported_count = count;
    has_dropped = false;
}
