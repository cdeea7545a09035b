/*
 * The PL/pgSQL functions that a session has run, and the compiler's settings at the time.
 *
 * A backend of its own would compile each only once. Another backend compiles it by the settings of now,
 * so where those differ it is given the earlier ones, and the session stays with it.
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
} Compilation;

/* Lives in a function's memory. */
typedef struct {
    MemoryContextCallback on_drop;
    Compilation compilation;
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

void functions_note_compiled(PLpgSQL_function *function, HeapTuple row, const char *source)
{
    Label *label;

    /* It has been replaced already. */
    if (function->fn_hashkey == NULL)
        return;
    label = MemoryContextAllocZero(function->fn_cxt, sizeof(Label));
    label->compilation.key = hash_bytes_extended((unsigned char *) function->fn_hashkey, sizeof(PLpgSQL_func_hashkey), 0);
    label->compilation.version =
        hash_bytes_extended((unsigned char *) &row->t_self, sizeof(row->t_self), HeapTupleHeaderGetRawXmin(row->t_data));
    label->compilation.resolve_option = function->resolve_option;
    label->compilation.print_strict_params = function->print_strict_params;
    label->compilation.has_old_escapes = !standard_conforming_strings && strchr(source, '\\') != NULL;
    label->on_drop.func = on_drop;
    MemoryContextRegisterResetCallback(function->fn_cxt, &label->on_drop);
}

static void restore(PLpgSQL_function *function, const Compilation *now, const Compilation *first)
{
    /* Its text has been read already. */
    if (now->has_old_escapes != first->has_old_escapes) {
        function->fn_xmin = InvalidTransactionId;
        ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
                errmsg("standard_conforming_strings has changed since this pooled session first ran %s", function->fn_signature),
                errhint("Change it back, or log in again."));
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

    if (label == NULL || label->used_by == session_number)
        return;
    caches_note_run(function);
    while (at < known_count && known[at].key != label->compilation.key)
        at++;
    if (at == FUNCTIONS_MAX) {
        session_pin();
        caches_keep_what_follows();
    } else if (at < known_count && known[at].version == label->compilation.version) {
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
