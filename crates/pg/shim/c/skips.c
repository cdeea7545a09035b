/*
 * A read replica redoes only the pages in its shared buffers, and leaves the others to the pageservers.
 *
 * PostgreSQL's own routine runs for every record, so conflicts, locks and visibility maps are as ever. For a page that is
 * skipped it is handed a decoy: a private buffer with that name, which is newer than any record.
 */
#include "replica.h"

#include "access/heapam_xlog.h"
#include "catalog/pg_control.h"
#include "common/hashfn.h"
#include "storage/buf_internals.h"
#include "storage/smgr.h"
#include "storage/spin.h"

#define BLOCKS_MAX (XLR_MAX_BLOCK_ID + 1)
#define CHANGE_SLOTS (1 << 18)
#define WAIT_US 20

/* A transaction that has begun more pages is a load. Until then they are kept, since new rows are soon read. */
#define NEW_PAGES_KEPT 64
#define WRITERS_FOLLOWED 64

static struct {
    /* The pages that the record which ends at `until` passes over. */
    slock_t lock;
    XLogRecPtr until;
    int count;
    PageKey keys[BLOCKS_MAX];

    /* No page of a main fork has changed after both of these: the first, and the one for its hash. */
    _Alignas(64) _Atomic uint64 all_changed_at;
    _Atomic uint64 changed_at[CHANGE_SLOTS];
} *shared;

static PageKey key_of(const DecodedBkpBlock *block)
{
    return (PageKey) {file_of_block(block).dbNode, file_of_block(block).relNode, block->forknum, block->blkno};
}

static _Atomic uint64 *change_of(PageKey key)
{
    return &shared->changed_at[hash_combine(murmurhash32(key.number), murmurhash32(key.block)) % CHANGE_SLOTS];
}

/* So that a fetch need not wait until the pageservers have come as far as the replay. A map's changes are not all named by their records. */
XLogRecPtr skips_last_change(PageKey first, uint32 count)
{
    XLogRecPtr last = first.fork == MAIN_FORKNUM ? shared->all_changed_at : channel->replayed;

    for (; count > 0; count--, first.block++)
        last = Max(last, *change_of(first));
    return last;
}

/* After the record's work, and before it counts as replayed. */
void skips_note_changes(XLogReaderState *reader)
{
    if (XLogRecGetRmid(reader) == RM_SMGR_ID || XLogRecGetRmid(reader) == RM_DBASE_ID)
        shared->all_changed_at = reader->EndRecPtr;
    for (int id = 0; id <= XLogRecMaxBlockId(reader); id++) {
        if (XLogRecHasBlockRef(reader, id))
            atomic_store_explicit(change_of(key_of(XLogRecGetBlock(reader, id))), reader->EndRecPtr, memory_order_release);
    }
}

/* Whether the record that is under way passes over one of these. */
bool skips_include(PageKey first, uint32 count)
{
    bool is_named = false;
    XLogRecPtr until;

    if (!channel->replica || AmStartupProcess())
        return false;
    SpinLockAcquire(&shared->lock);
    until = shared->until;
    for (const PageKey *key = shared->keys; key < shared->keys + shared->count; key++)
        is_named |= memcmp(key, &first, offsetof(PageKey, block)) == 0 && key->block - first.block < count;
    SpinLockRelease(&shared->lock);
    return is_named && channel->replayed < until;
}

/* The caller's buffer has the page's name by now, so no later record passes over it. False if the record waits for the caller. */
bool skips_await(PageKey key)
{
    while (skips_include(key, 1)) {
        if (conflicts_blame_me() || HoldingBufferPinThatDelaysRecovery() || ProcDiePending)
            return false;
        exit_if_fenced();
        pg_usleep(WAIT_US);
    }
    return true;
}

static void announce(PageKey key, XLogRecPtr until)
{
    SpinLockAcquire(&shared->lock);
    if (shared->until != until)
        shared->count = 0;
    shared->until = until;
    shared->keys[shared->count++] = key;
    SpinLockRelease(&shared->lock);
}

static void withdraw_all(void)
{
    SpinLockAcquire(&shared->lock);
    shared->count = 0;
    SpinLockRelease(&shared->lock);
}

/* The startup process has no temporary tables, so these are all the private buffers that it has. */
static void make_decoys(void)
{
    static BufferDesc descriptors[BLOCKS_MAX];
    static Block pointers[BLOCKS_MAX];
    static int32 pins[BLOCKS_MAX];
    static PGAlignedBlock page;

    PageInit(page.data, BLCKSZ, 0);
    PageSetLSN(page.data, PG_UINT64_MAX);
    for (int i = 0; i < BLOCKS_MAX; i++) {
        descriptors[i].buf_id = -i - 2;
        pg_atomic_init_u32(&descriptors[i].state, BM_VALID | BM_TAG_VALID);
        pointers[i] = page.data;
    }
    LocalBufferDescriptors = descriptors;
    LocalBufferBlockPointers = pointers;
    LocalRefCount = pins;
    NLocBuffer = BLOCKS_MAX;
}

/* Under the lock of the buffers' table, so that whoever enters the page there afterwards finds the announcement. */
static bool skip_unless_held(XLogReaderState *reader, int id)
{
    DecodedBkpBlock *block = XLogRecGetBlock(reader, id);
    BufferTag *tag = &LocalBufferDescriptors[id].tag;
    uint32 hash;
    int held;

    name_buffer(tag, file_of_block(block), block->forknum, block->blkno);
    hash = BufTableHashCode(tag);
    LWLockAcquire(BufMappingPartitionLock(hash), LW_SHARED);
    if ((held = BufTableLookup(tag, hash)) < 0)
        announce(key_of(block), reader->EndRecPtr);
    LWLockRelease(BufMappingPartitionLock(hash));
    if (held < 0)
        cache_forget(key_of(block), 1);
    block->prefetch_buffer = held < 0 ? -id - 1 : held + 1;
    return held < 0;
}

static bool needs_earlier_page(const DecodedBkpBlock *block)
{
    return !block->apply_image && !(block->flags & BKPBLOCK_WILL_INIT);
}

static void extend_to(const DecodedBkpBlock *block)
{
    /* 18 asserts that what it writes is aligned for direct I/O. */
    static const PGAlignedBlock zeros pg_attribute_aligned(4096);
    SMgrRelation file = smgropen(file_of_block(block), InvalidBackendId);

    smgrcreate(file, MAIN_FORKNUM, true);
    if (block->blkno >= smgrnblocks(file, MAIN_FORKNUM))
        smgrextend(file, MAIN_FORKNUM, block->blkno, (char *) zeros.data, true);
}

/* Builds and rewrites log whole pages. As a hint's record, this one may lack some. */
static void skip_images(XLogReaderState *reader)
{
    reader->record->header.xl_info = XLOG_FPI_FOR_HINT;
    for (int id = 0; id <= XLogRecMaxBlockId(reader); id++) {
        DecodedBkpBlock *block = XLogRecGetBlock(reader, id);

        if (block->forknum != MAIN_FORKNUM)
            continue;
        extend_to(block);
        if (skip_unless_held(reader, id))
            block->has_image = false;
    }
}

static bool is_load(TransactionId id)
{
    static struct {
        TransactionId id;
        uint64 new_pages;
    } writers[WRITERS_FOLLOWED];
    const int slot = id % WRITERS_FOLLOWED;

    writers[slot].new_pages = writers[slot].id == id ? writers[slot].new_pages + 1 : 1;
    writers[slot].id = id;
    return writers[slot].new_pages > NEW_PAGES_KEPT;
}

/* A load would push all else out of the buffers. Its record is made one that adds to a page. */
static void skip_if_loaded(XLogReaderState *reader)
{
    DecodedBkpBlock *block = XLogRecGetBlock(reader, 0);

    if (block->apply_image || !is_load(XLogRecGetXid(reader)))
        return;
    extend_to(block);
    if (skip_unless_held(reader, 0)) {
        block->flags &= ~BKPBLOCK_WILL_INIT;
        reader->record->header.xl_info &= ~XLOG_HEAP_INIT_PAGE;
    }
}

/*
 * Whoever reads a skipped page waits for the record, so the record must not wait for them. A reader of a heap or a B-tree
 * has no page locked while it reads another. In other indexes it may, so there a record passes over all of its pages or none.
 */
void skips_choose(XLogReaderState *reader)
{
    const RmgrId manager = XLogRecGetRmid(reader);
    const bool is_heap = manager == RM_HEAP_ID || manager == RM_HEAP2_ID, may_mix = is_heap || manager == RM_BTREE_ID;

    if (NLocBuffer == 0)
        make_decoys();
    if (manager == RM_XLOG_ID && XLogRecHasAnyBlockRefs(reader)) {
        skip_images(reader);
        return;
    }
    if (is_heap && (XLogRecGetInfo(reader) & XLOG_HEAP_INIT_PAGE))
        skip_if_loaded(reader);
    for (int id = 0; id <= XLogRecMaxBlockId(reader); id++) {
        const DecodedBkpBlock *block = XLogRecGetBlock(reader, id);

        if (!block->in_use || BufferIsLocal(block->prefetch_buffer))
            continue;
        if ((block->forknum == MAIN_FORKNUM && needs_earlier_page(block) && skip_unless_held(reader, id)) || may_mix)
            continue;
        withdraw_all();
        while (id-- > 0)
            XLogRecGetBlock(reader, id)->prefetch_buffer = InvalidBuffer;
        return;
    }
}

void skips_init(void)
{
    shared = map_zeros(sizeof(*shared));
    SpinLockInit(&shared->lock);
    shared->all_changed_at = channel->replayed;
}
