/*
 * Keeps what a backend has compiled, planned or cached from sessions with other settings.
 *
 * It is dropped when a session moves in whose settings differ from any that it was made under, and
 * when a session changes a setting, however briefly, while what others made is still here.
 *
 * No cache of PostgreSQL's is named here. Each has asked to be told when the catalogs that it was
 * made from change, so all are told that everything has. Only the copies of catalog rows and the
 * catalogs' own descriptors are spared: they are the same under any settings, and dear to load.
 * PL/pgSQL alone listens to nothing. A library that we do not know keeps its session: libraries.c.
 */
#include "pooling.h"

#include "access/transam.h"
#include "fmgr.h"
#include "plpgsql.h"
#include "postmaster/interrupt.h"
#include "storage/sinval.h"
#include "utils/inval.h"
#include "utils/plancache.h"
#include "utils/syscache.h"
#include "utils/timestamp.h"

StaticAssertDecl(PG_VERSION_NUM / 10000 == 15, "look for what this version keeps in spite of invalidations");

/* plpgsql_HashEnt, which PL/pgSQL keeps to itself. */
typedef struct {
    PLpgSQL_func_hashkey key;
    PLpgSQL_function *function;
} CompiledFunction;

static fmgr_hook_type next_call_hook;
static needs_fmgr_hook_type next_lookup_hook;

static HTAB *relations, *compiled_functions;

/* Whether anything here may have been made by another session than the one that is here. */
static bool has_foreign;
/* Whether anything here may have been made under other settings than those that are in force. */
static bool is_mixed;
static TimestampTz reloaded_at;

static void invalidate_users_relations(void)
{
    HASH_SEQ_STATUS scan;
    List *ids = NIL;
    ListCell *cell;

    hash_seq_init(&scan, relations);
    for (Oid *id; (id = hash_seq_search(&scan)) != NULL;) {
        if (*id >= FirstNormalObjectId)
            ids = lappend_oid(ids, *id);
    }
    foreach (cell, ids) {
        SharedInvalidationMessage message = {.rc = {SHAREDINVALRELCACHE_ID, MyDatabaseId, lfirst_oid(cell)}};

        LocalExecuteInvalidationMessage(&message);
    }
    list_free(ids);
}

/* PL/pgSQL compiles a function again when its row in pg_proc is not the one that it remembers. */
static void invalidate_compiled_functions(void)
{
    HASH_SEQ_STATUS scan;

    if (compiled_functions == NULL && (compiled_functions = find_table("PLpgSQL function hash")) == NULL)
        return;
    hash_seq_init(&scan, compiled_functions);
    for (CompiledFunction *entry; (entry = hash_seq_search(&scan)) != NULL;)
        entry->function->fn_xmin = InvalidTransactionId;
}

/* PostgreSQL expects invalidations at any time, also in the middle of a statement. */
void caches_drop_foreign(void)
{
    if (!has_foreign)
        return;
    has_foreign = false;
    ResetPlanCache();
    for (int catalog = 0; catalog < SysCacheSize; catalog++)
        CallSyscacheCallbacks(catalog, 0);
    invalidate_users_relations();
    invalidate_compiled_functions();
    statements_forget_costs();
}

/* What others left no longer suits this session, and what it leaves may suit nobody. */
void caches_note_other_settings(void)
{
    caches_drop_foreign();
    is_mixed = true;
}

/* PostgreSQL takes up a reload only after it has read the next message, and so after a session has moved in. */
bool caches_are_mixed(void)
{
    return is_mixed || ConfigReloadPending || reloaded_at != PgReloadTime;
}

/* Called when a session moves in, with whether its settings are those of the last. */
void caches_resume(bool is_like_last)
{
    has_foreign = true;
    if (!is_like_last || caches_are_mixed()) {
        need_transaction();
        caches_drop_foreign();
    }
    is_mixed = false;
    reloaded_at = PgReloadTime;
}

/* SECURITY DEFINER, foreign keys and maintenance change the role without changing a setting. */
static void check_role(void)
{
    if (GetUserId() != GetOuterUserId())
        caches_note_other_settings();
}

/* Called around a function that has SECURITY DEFINER or a SET clause. */
static void on_call(FmgrHookEventType event, FmgrInfo *function, Datum *argument)
{
    if (event == FHET_START) {
        check_role();
        settings_check_for_new();
    }
    if (next_call_hook)
        next_call_hook(event, function, argument);
}

/* Called for every function that is not built in. */
static bool on_lookup(Oid function)
{
    check_role();
    return next_lookup_hook != NULL && next_lookup_hook(function);
}

/* Called once the login is over, when nothing has been made yet. */
void caches_begin(void)
{
    relations = find_table("Relcache by OID");
    if (relations == NULL)
        elog(FATAL, "this PostgreSQL keeps its relations where Tidemark cannot see them");
    next_call_hook = fmgr_hook;
    fmgr_hook = on_call;
    next_lookup_hook = needs_fmgr_hook;
    needs_fmgr_hook = on_lookup;
    is_mixed = false;
    reloaded_at = PgReloadTime;
}
