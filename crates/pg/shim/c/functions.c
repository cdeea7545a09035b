/*
 * The PL/pgSQL functions that a session has run, and the compiler's settings at the time.
 *
 * A backend of its own would compile each only once. Another backend compiles it by the settings of now,
 * so where those differ it is given the earlier ones, and the session stays with it.
 * The name that errors give a function depends on the search path and the names of that time, and is put back for each session.
 */
#include "pooling.h"

#include "access/htup_details.h"
#include "common/hashfn.h"
#include "parser/parser.h"
#include "plpgsql.h"
#include "utils/memutils.h"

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
    /* Only of the entry that ends a section. */
    uint64 signatures_bytes;
} Compilation;

/* A section of this version ends with an entry that has no key, and then the signatures. The first version had neither. */
#define SECTION_VERSION 2

/* Lives in a function's memory. */
typedef struct {
    MemoryContextCallback on_drop;
    Compilation compilation;
    char *signature;
    /* The last session that has run it. */
    uint64 used_by;
} Label;

static Compilation known[FUNCTIONS_MAX];
/* As errors give them. Empty for a function that the session first ran under an earlier release. */
static const char *signatures[FUNCTIONS_MAX];
static MemoryContext signatures_memory;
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

static void name_function(PLpgSQL_function *function, const Label *label, const char *wanted)
{
    char *last = function->fn_signature;

    if (strcmp(last, wanted) == 0)
        return;
    function->fn_signature = MemoryContextStrdup(function->fn_cxt, wanted);
    if (last != label->signature)
        pfree(last);
}

static char *keep_signature(const char *signature)
{
    if (signatures_memory == NULL)
        signatures_memory = AllocSetContextCreate(TopMemoryContext, "tidemark signatures", ALLOCSET_DEFAULT_SIZES);
    return MemoryContextStrdup(signatures_memory, signature);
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
    name_function(function, label, is_known && signatures[at][0] != 0 ? signatures[at] : label->signature);
    if (at == FUNCTIONS_MAX) {
        session_pin();
        caches_keep_what_follows();
    } else if (is_known) {
        restore(function, &label->compilation, &known[at]);
    } else {
        signatures[at] = keep_signature(label->signature);
        known[at] = label->compilation;
        known_count = Max(known_count, at + 1);
        has_changed = true;
    }
    label->used_by = session_number;
}

void functions_report(StringInfo report)
{
    Compilation end = {.version = SECTION_VERSION};
    StringInfoData section;

    if (!has_changed)
        return;
    for (int i = 0; i < known_count; i++)
        end.signatures_bytes += strlen(signatures[i]) + 1;
    initStringInfo(&section);
    appendBinaryStringInfo(&section, (char *) known, known_count * sizeof(Compilation));
    appendBinaryStringInfo(&section, (char *) &end, sizeof(end));
    for (int i = 0; i < known_count; i++)
        appendBinaryStringInfo(&section, signatures[i], strlen(signatures[i]) + 1);
    add_section(report, SECTION_FUNCTIONS, section.data, section.len);
    pfree(section.data);
    has_changed = false;
}

void functions_resume(StringInfo section)
{
    Compilation entry = {0};
    bool has_signatures;

    if (signatures_memory != NULL)
        MemoryContextReset(signatures_memory);
    for (known_count = 0; section->len - section->cursor >= (int) sizeof(entry); known[known_count++] = entry) {
        pq_copymsgbytes(section, (char *) &entry, sizeof(entry));
        if (entry.key == 0 || known_count == FUNCTIONS_MAX)
            break;
    }
    /* An earlier release takes them for entries, and may have added to those. */
    has_signatures = entry.key == 0 && entry.version == SECTION_VERSION && entry.signatures_bytes == (uint64) (section->len - section->cursor);
    for (int i = 0; i < known_count; i++)
        signatures[i] = has_signatures ? keep_signature(pq_getmsgrawstring(section)) : "";
    has_changed = false;
    session_number++;
}
