/*
 * Keeps pg_stat_xact_* to a session's own counts.
 *
 * Those views show all that the backend has counted and not yet handed in, which PostgreSQL does once a second.
 * Doing it whenever a session moves in takes a lock for each table and index. So what a table has by then is only noted, and is
 * subtracted for whoever asks. The note is kept behind PostgreSQL's own counts, and so goes when they are handed in.
 */
#include "pooling.h"

#include "pgstat.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/memutils.h"
#include "utils/pgstat_internal.h"

/* With more, most are of no use to the next session, and handing them in once is cheaper than noting them each time. */
#define NOTED_MAX 48

typedef struct {
    PgStat_TableStatus status;
    PgStat_TableCounts of_others;
} NotedTable;

/* More than PostgreSQL ever rounds its own up to, so the size tells them apart. */
#define NOTED_BYTES (3 * sizeof(PgStat_TableStatus))

/* The head of PostgreSQL's list of what is to be handed in. */
static dlist_node *pending;

static bool is_noted(PgStat_TableStatus *status)
{
    return GetMemoryChunkSpace(status) >= NOTED_BYTES;
}

/* Between transactions only the table's descriptor points to its counts. */
static void note(PgStat_EntryRef *entry)
{
    PgStat_TableStatus *status = entry->pending;

    if (!is_noted(status)) {
        if (status->relation != NULL)
            pgstat_unlink_relation(status->relation);
        entry->pending = status = repalloc(status, NOTED_BYTES);
    }
    ((NotedTable *) status)->of_others = counts_of(status);
}

static bool note_all(void)
{
    int count = 0;

    for (dlist_node *it = pending->next; it != pending; it = it->next) {
        PgStat_EntryRef *entry = dlist_container(PgStat_EntryRef, pending_node, it);
        PgStat_Kind kind = entry->shared_entry->key.kind;

        if (++count > NOTED_MAX || (kind != PGSTAT_KIND_RELATION && kind != PGSTAT_KIND_DATABASE))
            return false;
        if (kind == PGSTAT_KIND_RELATION)
            note(entry);
    }
    return true;
}

/* Called between transactions, when a session moves in. */
void counts_resume(void)
{
    if (pending != NULL && note_all())
        return;
    pgstat_report_stat(true);
    /* The list is empty now, so the head follows its first entry. */
    if (pending == NULL)
        pending = pgstat_prep_pending_entry(PGSTAT_KIND_DATABASE, MyDatabaseId, InvalidOid, NULL)->pending_node.next;
}

static const PgStat_TableCounts *counts_of_others(Oid table)
{
    static const PgStat_TableCounts none;
    PgStat_EntryRef *entry = pgstat_fetch_pending_entry(PGSTAT_KIND_RELATION, MyDatabaseId, table)
                                 ?: pgstat_fetch_pending_entry(PGSTAT_KIND_RELATION, InvalidOid, table);

    return entry != NULL && is_noted(entry->pending) ? &((NotedTable *) entry->pending)->of_others : &none;
}

#define EACH_COUNT(action) \
    action(NUMSCANS, numscans) \
    action(TUPLES_RETURNED, tuples_returned) \
    action(TUPLES_FETCHED, tuples_fetched) \
    action(TUPLES_INSERTED, tuples_inserted) \
    action(TUPLES_UPDATED, tuples_updated) \
    action(TUPLES_DELETED, tuples_deleted) \
    action(TUPLES_HOT_UPDATED, tuples_hot_updated) \
    action(BLOCKS_FETCHED, blocks_fetched) \
    action(BLOCKS_HIT, blocks_hit) \
    ONLY_IN_18(action(TUPLES_NEWPAGE_UPDATED, tuples_newpage_updated))

#define DEFINE_OWN(NAME, name) \
    static Datum own_##name(PG_FUNCTION_ARGS) \
    { \
        int64 all = DatumGetInt64(pg_stat_get_xact_##name(fcinfo)); \
\
        PG_RETURN_INT64(all - counts_of_others(PG_GETARG_OID(0))->count_named(name)); \
    }
#define REPLACE_BY_OWN(NAME, name) replace_builtin(F_PG_STAT_GET_XACT_##NAME, own_##name);

EACH_COUNT(DEFINE_OWN)

void counts_init(void)
{
    EACH_COUNT(REPLACE_BY_OWN)
}
