/*
 * The files that a running transaction has begun, by writing their first page.
 *
 * Whoever builds a relation may log it late, or trust the local disk and not log it at all. So its
 * pages stay until the transaction ends, and the commit logs those that nobody else has.
 */
#include "shim.h"

#include "access/htup_details.h"
#include "access/transam.h"
#include "access/xact.h"
#include "access/xloginsert.h"
#include "commands/sequence.h"
#include "common/hashfn.h"
#include "storage/bufmgr.h"
#include "storage/lmgr.h"
#include "storage/smgr.h"
#include "utils/rel.h"
#include RELFILE_MAP_HEADER

/* Files that share a counter are only pinned for longer. */
#define COUNTERS (1 << 16)

static _Atomic uint32 *counters;

/* This transaction's. */
static PageKey *begun;
static size_t begun_count, begun_count_max;

static _Atomic uint32 *counter_of(PageKey key)
{
    return &counters[hash_bytes((const unsigned char *) &key, offsetof(PageKey, fork)) % COUNTERS];
}

bool is_new_file(PageKey key)
{
    return *counter_of(key) > 0;
}

bool note_new_file(PageKey key)
{
    if (!IsTransactionState())
        return true;
    if (begun_count == begun_count_max) {
        size_t count_max = Max(16, 2 * begun_count_max);
        PageKey *larger = realloc(begun, count_max * sizeof(*begun));

        if (larger == NULL)
            return false;
        begun = larger;
        begun_count_max = count_max;
    }
    begun[begun_count++] = key;
    ++*counter_of(key);
    return true;
}

/*
 * A copy is logged, so that the page keeps its lack of an LSN and is never evicted: who left it out
 * of the log may do so again. The lock keeps the image in order with others' records.
 */
static void log_if_left_out(Relation relation, PageKey key)
{
    Buffer buffer = ReadBufferWithoutRelcache(relation->rd_node, key.fork, key.block, RBM_NORMAL, NULL, true);
    PGAlignedBlock copy;

    LockBuffer(buffer, BUFFER_LOCK_SHARE);
    memcpy(copy.data, BufferGetPage(buffer), BLCKSZ);
    if (key.fork == INIT_FORKNUM || was_never_logged(copy.data))
        log_newpage(&relation->rd_node, key.fork, key.block, copy.data, false);
    UnlockReleaseBuffer(buffer);
}

/*
 * A sequence's row says how many more values the log covers. PostgreSQL copies that count into a new
 * file, whose record covers none. Nobody else uses the file before the commit, so it is put right then.
 */
static void log_sequence(Relation sequence)
{
    Buffer buffer = ReadBuffer(sequence, 0);
    Page page = BufferGetPage(buffer);
    xl_seq_rec record = {sequence->rd_node};
    ItemId item = PageGetItemId(page, FirstOffsetNumber);
    HeapTupleHeader tuple;
    Form_pg_sequence_data row;
    XLogRecPtr end;

    LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
    tuple = (HeapTupleHeader) PageGetItem(page, item);
    row = (Form_pg_sequence_data) ((char *) tuple + tuple->t_hoff);
    /* The first value is always logged. */
    if (row->is_called) {
        START_CRIT_SECTION();
        row->log_cnt = 0;
        MarkBufferDirty(buffer);
        XLogBeginInsert();
        XLogRegisterBuffer(0, buffer, REGBUF_WILL_INIT);
        XLogRegisterData((char *) &record, sizeof(record));
        XLogRegisterData((char *) tuple, ItemIdGetLength(item));
        end = XLogInsert(RM_SEQ_ID, XLOG_SEQ_LOG);
        PageSetLSN(page, end);
        END_CRIT_SECTION();
    }
    UnlockReleaseBuffer(buffer);
}

static void log_relation(Oid oid, PageKey key)
{
    Relation relation = RelationIdGetRelation(oid);

    /* It has been dropped or replaced again. */
    if (relation == NULL)
        return;
    if (relation->rd_rel->relkind == RELKIND_SEQUENCE && RelationNeedsWAL(relation))
        log_sequence(relation);
    if (relation->rd_rel->relam >= FirstNormalObjectId && (key.fork == INIT_FORKNUM || RelationNeedsWAL(relation))) {
        BlockNumber blocks = smgrnblocks(RelationGetSmgr(relation), key.fork);

        FlushRelationBuffers(relation);
        for (key.block = 0; key.block < blocks; key.block++) {
            CHECK_FOR_INTERRUPTS();
            if (key.fork == INIT_FORKNUM || cache_is_kept(key))
                log_if_left_out(relation, key);
        }
    }
    RelationClose(relation);
}

static bool is_locked_by_me(Oid relation)
{
    LOCKTAG tag;

    SET_LOCKTAG_RELATION(tag, MyDatabaseId, relation);
    for (LOCKMODE mode = AccessShareLock; mode <= MaxLockMode; mode++)
        if (holds_lock_in_mode(&tag, mode))
            return true;
    return false;
}

/* A savepoint that was rolled back has given its lock up, and another session may be dropping the relation. */
static void log_what_was_left_out(PageKey key)
{
    Oid oid = key.database == MyDatabaseId ? RelidByRelfilenode(InvalidOid, key.number) : InvalidOid;

    if (!OidIsValid(oid))
        return;
    if (is_locked_by_me(oid)) {
        log_relation(oid, key);
    } else if (ConditionalLockRelationOid(oid, AccessShareLock)) {
        log_relation(oid, key);
        UnlockRelationOid(oid, AccessShareLock);
    }
}

static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    if (event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE) {
        for (size_t i = 0; i < begun_count; i++)
            if (begun[i].fork != VISIBILITYMAP_FORKNUM)
                log_what_was_left_out(begun[i]);
    } else if (event != XACT_EVENT_PARALLEL_PRE_COMMIT) {
        while (begun_count > 0)
            --*counter_of(begun[--begun_count]);
    }
}

void newfiles_init(void)
{
    counters = map_zeros(COUNTERS * sizeof(*counters));
    RegisterXactCallback(on_transaction_event, NULL);
}
