/*
 * What currval and lastval would tell a session.
 *
 * Every insert into a table with a serial column changes that, and few sessions ever ask. So
 * PostgreSQL's own record is emptied into ours after each transaction, and filled again only when
 * a function that needs it is about to run. That locks lastval's sequence, so currval does without.
 */
#include "pooling.h"

#include "access/xact.h"
#include "catalog/pg_authid.h"
#include "commands/dbcommands.h"
#include "commands/defrem.h"
#include "commands/sequence.h"
#include "storage/fd.h"
#include "storage/lmgr.h"
#include "storage/proc.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/memutils.h"
#include "utils/syscache.h"

/* A session that has used more stays where it is. */
#define SEQUENCES_MAX 512

#define TABLE_NAME "Sequence values"

/* SeqTableData, which PostgreSQL's sequence.c keeps to itself. */
typedef struct {
    Oid sequence;
    Oid file;
    LocalTransactionId locked_in;
    bool has_last;
    int64 last;
    int64 cached;
    int64 increment;
} Entry;

typedef struct {
    int64 sequence;
    int64 last;
} Value;

/* The section is the part of this that is in use. */
static struct {
    /* The sequence that lastval speaks of. */
    int64 latest;
    Value values[SEQUENCES_MAX];
} carried;
static int carried_count;

static bool is_restored, was_discarded;

#define each_value(entry, table, scan) \
    (Entry *entry = (hash_seq_init(&scan, table), NULL); (entry = hash_seq_search(&scan)) != NULL;) if (entry->has_last)

/*
 * PostgreSQL's table, which most transactions look for in vain. A new memory context comes first among its
 * parent's, so only those before an empty one that was put first at the last such search need be looked at.
 */
static HTAB *find_values(void)
{
    static MemoryContext bookmark;

    for (MemoryContext child = TopMemoryContext->firstchild; child != bookmark; child = child->nextchild) {
        if (child->ident != NULL && strcmp(child->ident, TABLE_NAME) == 0)
            return find_table(TABLE_NAME);
    }
    if (bookmark == NULL && IsTransactionState() && CritSectionCount == 0) {
        bookmark = AllocSetContextCreate(TopMemoryContext, "tidemark bookmark", ALLOCSET_SMALL_SIZES);
    } else if (bookmark != NULL && bookmark != TopMemoryContext->firstchild) {
        MemoryContextSetParent(bookmark, NULL);
        MemoryContextSetParent(bookmark, TopMemoryContext);
    }
    return NULL;
}

void sequences_resume(StringInfo section)
{
    carried.latest = InvalidOid;
    memcpy(&carried, section->data, Min((size_t) section->len, sizeof(carried)));
    carried_count = Min(section->len / sizeof(Value), SEQUENCES_MAX);
}

void sequences_discard(void)
{
    carried.latest = InvalidOid;
    carried_count = 0;
    was_discarded = true;
}

/*
 * Tells the gate of the sequences that this transaction has used, since an identity column calls no function.
 *
 * Also tells the supervisor that a planned stop would take an unlogged sequence back, by a mark on its init fork.
 * No other sequence has that file. A transaction that aborts has given up its id already, so then all count.
 */
void sequences_note_used(bool may_lack_value)
{
    static struct {
        Oid file;
        LocalTransactionId transaction;
    } marked[64];
    HTAB *table = find_values();
    HASH_SEQ_STATUS scan;
    char path[MAXPGPATH];
    bool has_marked = false;

    if (table == NULL)
        return;
    hash_seq_init(&scan, table);
    for (Entry *entry; (entry = hash_seq_search(&scan)) != NULL;) {
        if ((entry->has_last || may_lack_value) && (entry->locked_in == local_transaction_of(MyProc) || !IsTransactionState())) {
            size_t at = entry->file % lengthof(marked);

            gate_note_sequence();
            if (marked[at].file == entry->file && marked[at].transaction == local_transaction_of(MyProc) && local_transaction_of(MyProc) != InvalidLocalTransactionId)
                continue;
            snprintf(path, sizeof(path), "base/%u/%u_init", MyDatabaseId, entry->file);
            has_marked |= inventory_mark_sequence(path);
            marked[at].file = entry->file;
            marked[at].transaction = local_transaction_of(MyProc);
        }
    }
    if (has_marked)
        wait_while_unlogged_is_barred(false);
}

/* Called after CREATE DATABASE, which copies the values of its template's sequences but not those marks. */
void sequences_mark_copies(Node *creation)
{
    CreatedbStmt *statement = castNode(CreatedbStmt, creation);
    const char *template = "template1";
    char *from;
    Oid copy;
    DIR *directory;
    ListCell *cell;

    foreach (cell, statement->options) {
        DefElem *option = lfirst(cell);

        if (strcmp(option->defname, "template") == 0 && option->arg != NULL)
            template = defGetString(option);
    }
    CommandCounterIncrement();
    copy = get_database_oid(statement->dbname, true);
    from = psprintf("base/%u", get_database_oid(template, true));
    directory = AllocateDir(from);
    for (struct dirent *file; (file = ReadDirExtended(directory, from, LOG)) != NULL;)
        if (inventory_is_marked(psprintf("%s/%s", from, file->d_name)))
            inventory_mark_sequence(psprintf("base/%u/%s", copy, file->d_name));
    FreeDir(directory);
}

static int place_of(Oid sequence)
{
    int at = 0;

    while (at < carried_count && carried.values[at].sequence != sequence)
        at++;
    return at;
}

/* Whether the session may use a sequence was checked when it did, and is checked again when it asks. */
static Datum call_as_superuser(PGFunction function, Datum argument)
{
    LOCAL_FCINFO(call, 1);
    Oid user;
    int context;
    Datum result;

    InitFunctionCallInfoData(*call, NULL, 1, InvalidOid, NULL, NULL);
    call->args[0] = (NullableDatum) {argument, false};
    GetUserIdAndSecContext(&user, &context);
    SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, context | SECURITY_LOCAL_USERID_CHANGE);
    result = function(call);
    SetUserIdAndSecContext(user, context);
    return result;
}

/* Makes PostgreSQL's entry for a sequence, and with it the table. False if it has been dropped. */
static bool touch(Oid sequence)
{
    LockRelationOid(sequence, RowExclusiveLock);
    if (!SearchSysCacheExists1(SEQRELID, ObjectIdGetDatum(sequence)))
        return false;
    call_as_superuser(pg_sequence_last_value, ObjectIdGetDatum(sequence));
    return true;
}

/* Only nextval can choose lastval's sequence. Given a cached value to hand out, it does nothing else. */
static void make_latest(Entry *entry)
{
    bool was_read_only = XactReadOnly;

    entry->increment = entry->cached > 0 ? 1 : -1;
    entry->last = entry->cached - entry->increment;
    XactReadOnly = false;
    nextval_internal(entry->sequence, false);
    XactReadOnly = was_read_only;
}

/* Lends PostgreSQL the one value, and leaves no trace of it. */
static Datum carried_currval(PG_FUNCTION_ARGS)
{
    Oid sequence = PG_GETARG_OID(0);
    int at = place_of(sequence);
    Entry *entry;
    Datum result;

    if (at == carried_count || !touch(sequence))
        return currval_oid(fcinfo);
    entry = hash_search(find_values(), &sequence, HASH_FIND, NULL);
    if (entry->has_last)
        return currval_oid(fcinfo);
    entry->has_last = true;
    entry->last = entry->cached = carried.values[at].last;
    PG_TRY();
    {
        result = currval_oid(fcinfo);
    }
    PG_FINALLY();
    {
        entry->has_last = false;
    }
    PG_END_TRY();
    return result;
}

void sequences_init(void)
{
    replace_builtin(F_CURRVAL, carried_currval);
}

void sequences_restore(void)
{
    HTAB *table = find_values();
    HASH_SEQ_STATUS scan;
    bool needs_latest = carried.latest != InvalidOid;

    if (is_restored || IsInParallelMode())
        return;
    if (table != NULL) {
        for each_value(entry, table, scan)
            needs_latest = false;
    }
    needs_latest = needs_latest && touch(carried.latest);
    for (int i = 0; i < carried_count && find_values() == NULL; i++) {
        if (ConditionalLockRelationOid(carried.values[i].sequence, RowExclusiveLock))
            touch(carried.values[i].sequence);
    }
    for (int i = 0; i < carried_count && find_values() == NULL; i++)
        touch(carried.values[i].sequence);
    table = find_values();

    for (int i = 0; table != NULL && i < carried_count; i++) {
        Oid sequence = carried.values[i].sequence;
        bool is_known;
        Entry *entry = hash_search(table, &sequence, HASH_ENTER, &is_known);

        if (!is_known)
            *entry = (Entry) {.sequence = sequence};
        if (!entry->has_last) {
            entry->has_last = true;
            entry->last = entry->cached = carried.values[i].last;
        }
        if (needs_latest && sequence == carried.latest)
            make_latest(entry);
    }
    is_restored = true;
}

/* Asks lastval, with each sequence's own id for its value. False if that would wait or is interrupted. */
static bool find_latest(HTAB *table)
{
    MemoryContext outer = CurrentMemoryContext;
    HASH_SEQ_STATUS scan;
    volatile bool is_found = true;

    StartTransactionCommand();
    PG_TRY();
    {
        for each_value(entry, table, scan) {
            entry->last = entry->sequence;
            is_found &= ConditionalLockRelationOid(entry->sequence, RowExclusiveLock);
        }
        if (is_found)
            carried.latest = DatumGetInt64(call_as_superuser(lastval, 0));
        CommitTransactionCommand();
    }
    PG_CATCH();
    {
        is_found = geterrcode() == ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE;
        if (is_found)
            carried.latest = InvalidOid;
        AbortCurrentTransaction();
        FlushErrorState();
    }
    PG_END_TRY();
    for each_value(entry, table, scan)
        entry->last = entry->cached;
    MemoryContextSwitchTo(outer);
    return is_found;
}

static bool carry(const Entry *entry)
{
    int at = place_of(entry->sequence);

    if (at == SEQUENCES_MAX)
        return false;
    carried.values[at] = (Value) {entry->sequence, entry->last};
    carried_count = Max(carried_count, at + 1);
    return true;
}

static bool collect(HTAB *table)
{
    HASH_SEQ_STATUS scan;
    bool can_move = true;
    int used_count = 0;
    Oid used = InvalidOid;

    for each_value(entry, table, scan) {
        /* The rest of a sequence's CACHE belongs to this session, and is in this backend. */
        can_move &= entry->last == entry->cached && carry(entry);
        used = entry->sequence;
        used_count++;
    }
    if (!can_move || ((used_count > 1 || (used_count == 1 && is_restored)) && !find_latest(table)))
        return false;
    if (used_count == 1 && !is_restored)
        carried.latest = used;
    ResetSequenceCaches();
    return true;
}

bool sequences_report(StringInfo report)
{
    HTAB *table = find_values();

    if (table != NULL && !collect(table))
        return false;
    is_restored = false;
    if (table != NULL || was_discarded)
        add_section(report, SECTION_SEQUENCES, &carried, sizeof(carried.latest) + carried_count * sizeof(Value));
    was_discarded = false;
    return true;
}
