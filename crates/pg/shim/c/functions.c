/*
 * The PL/pgSQL functions that a session has run, and the compiler's settings at the time.
 *
 * A backend of its own would compile each only once. Another backend compiles it by the settings of now,
 * so where those differ it is given the earlier ones, and the session stays with it.
 * The name that errors give a function depends on the search path of that time, and is put back for each session.
 */
#include "pooling.h"

#include "access/htup_details.h"
#include "catalog/pg_type.h"
#include "common/hashfn.h"
#include "parser/parser.h"
#include "plpgsql.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/syscache.h"

/* A session with more stays where it is. */
#define FUNCTIONS_MAX 1024

typedef struct {
    /* A hash of what PL/pgSQL finds the function by, and one of the place and the author of its row in pg_proc. */
    uint64 key;
    uint32 version;
    uint8 resolve_option;
    bool print_strict_params;
    /* Its text has a backslash, and was read without standard_conforming_strings. */
    bool has_old_escapes;
    /* One of its variables has a type or a collation that is not built in. */
    bool has_users_type;
    /* A bit for each name in its signature that has a schema: its own, and then its arguments' types. */
    uint64 qualified;
} Compilation;

/* Lives in a function's memory. */
typedef struct {
    MemoryContextCallback on_drop;
    Compilation compilation;
    char *signature;
    /* The last session that has run it. */
    uint64 used_by;
} Label;

static Compilation known[FUNCTIONS_MAX];
static int known_count;
static bool has_changed;

static uint64 session_number = 1;

static void on_drop(void *unused pg_attribute_unused())
{
}

static Label *label_of(const PLpgSQL_function *function)
{
    for (MemoryContextCallback *callback = function->fn_cxt->reset_cbs; callback != NULL; callback = callback->next) {
        if (callback->func == on_drop)
            return (Label *) callback;
    }
    return NULL;
}

/* The first of these characters that is not in quotes, or else the end. */
static const char *find_unquoted(const char *text, const char *wanted)
{
    for (bool is_quoted = false; *text != 0 && (is_quoted || strchr(wanted, *text) == NULL); text++)
        is_quoted ^= *text == '"';
    return text;
}

static uint64 qualified_in(const char *signature)
{
    uint64 qualified = 0, bit = 1;

    for (const char *at = signature; *(at = find_unquoted(at, ".(,")) != 0; at++) {
        if (*at == '.')
            qualified |= bit;
        else
            bit <<= 1;
    }
    return qualified;
}

/* Of a name in the signature. NULL if it has been dropped. */
static char *schema_of(const PLpgSQL_function *function, int place)
{
    Oid *types;
    int count;

    if (place == 0)
        return get_namespace_name(get_func_namespace(function->fn_oid));
    get_func_signature(function->fn_oid, &types, &count);
    return get_namespace_name(GetSysCacheOid1(TYPEOID, Anum_pg_type_typnamespace, ObjectIdGetDatum(types[place - 1])));
}

static void qualify(PLpgSQL_function *function, const Label *label, uint64 wanted)
{
    const char *name = label->signature, *schema;
    uint64 differing = wanted ^ label->compilation.qualified;
    char *last = function->fn_signature;
    StringInfoData text;

    function->fn_signature = label->signature;
    if (last != label->signature)
        pfree(last);
    if (differing == 0)
        return;
    initStringInfo(&text);
    for (int place = 0; differing != 0 && *name != 0; place++, differing >>= 1, wanted >>= 1) {
        const char *next = find_unquoted(name, "(,)") + 1;

        if (differing & ~wanted & 1)
            name = find_unquoted(name, ".") + 1;
        else if ((differing & 1) && (schema = schema_of(function, place)) != NULL)
            appendStringInfo(&text, "%s.", quote_identifier(schema));
        appendBinaryStringInfo(&text, name, next - name);
        name = next;
    }
    appendStringInfoString(&text, name);
    function->fn_signature = MemoryContextStrdup(function->fn_cxt, text.data);
    pfree(text.data);
}

void functions_note_compiled(PLpgSQL_function *function, HeapTuple row, const char *source, bool has_users_type)
{
    Label *label;

    /* It has been replaced already. */
    if (cached(function)->fn_hashkey == NULL)
        return;
    label = MemoryContextAllocZero(function->fn_cxt, sizeof(Label));
    label->compilation.key = hash_bytes_extended((unsigned char *) cached(function)->fn_hashkey, cached_key_bytes(cached(function)->fn_hashkey), 0);
    label->compilation.version =
        hash_bytes_extended((unsigned char *) &row->t_self, sizeof(row->t_self), HeapTupleHeaderGetRawXmin(row->t_data));
    label->compilation.resolve_option = function->resolve_option;
    label->compilation.print_strict_params = function->print_strict_params;
    label->compilation.has_old_escapes = !standard_conforming_strings && strchr(source, '\\') != NULL;
    label->compilation.has_users_type = has_users_type;
    label->compilation.qualified = qualified_in(function->fn_signature);
    label->signature = function->fn_signature;
    label->on_drop.func = on_drop;
    MemoryContextRegisterResetCallback(function->fn_cxt, &label->on_drop);
}

static void restore(PLpgSQL_function *function, const Compilation *now, const Compilation *first)
{
    /* Its text has been read already. */
    if (now->has_old_escapes != first->has_old_escapes) {
        cached(function)->fn_xmin = InvalidTransactionId;
        ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
                errmsg("standard_conforming_strings has changed since this pooled session first ran %s", function->fn_signature),
                errhint("Change it back, or log in again."));
    }
    /* The namesake was made after the session had left the backend that first compiled it. */
    if (now->has_users_type && !first->has_users_type) {
        cached(function)->fn_xmin = InvalidTransactionId;
        ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
                errmsg("a built-in type or collation has been hidden since this pooled session first ran %s", function->fn_signature),
                errhint("Put pg_catalog first in search_path, or log in again."));
    }
    if (now->resolve_option == first->resolve_option && now->print_strict_params == first->print_strict_params)
        return;
    session_pin();
    caches_keep_what_follows();
    function->resolve_option = first->resolve_option;
    function->print_strict_params = first->print_strict_params;
}

void functions_note_use(PLpgSQL_function *function)
{
    Label *label = label_of(function);
    int at = 0;
    bool is_known;

    if (label == NULL || label->used_by == session_number)
        return;
    caches_note_run(function);
    while (at < known_count && known[at].key != label->compilation.key)
        at++;
    is_known = at < known_count && known[at].version == label->compilation.version;
    qualify(function, label, is_known ? known[at].qualified : label->compilation.qualified);
    if (at == FUNCTIONS_MAX) {
        session_pin();
        caches_keep_what_follows();
    } else if (is_known) {
        restore(function, &label->compilation, &known[at]);
    } else {
        known[at] = label->compilation;
        known_count = Max(known_count, at + 1);
        has_changed = true;
    }
    label->used_by = session_number;
}

void functions_report(StringInfo report)
{
    if (has_changed)
        add_section(report, SECTION_FUNCTIONS, known, known_count * sizeof(Compilation));
    has_changed = false;
}

void functions_resume(StringInfo section)
{
    known_count = Min(section->len / sizeof(Compilation), FUNCTIONS_MAX);
    memcpy(known, section->data, known_count * sizeof(Compilation));
    has_changed = false;
    session_number++;
}
