/*
 * Writes the pages of Kestrel's `booking` and of its indexes into the log, as a load, a vacuum and three index builds
 * would have left them. It is for machines that have no room to sort, and proves nothing about COPY. See journal 393.
 *
 * A row follows from its id, and so does its address. So a call that was interrupted can be repeated.
 * The table must have been empty, and nobody may use it meanwhile.
 */
#include "postgres.h"

#include <math.h>

#include "access/htup_details.h"
#include "access/nbtree.h"
#include "access/relation.h"
#include "access/xloginsert.h"
#include "catalog/pg_type.h"
#include "fmgr.h"
#include "miscadmin.h"
#include "storage/smgr.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/memutils.h"
#include "utils/numeric.h"
#include "utils/rel.h"
#include "utils/timestamp.h"

PG_MODULE_MAGIC;

#if PG_VERSION_NUM >= 160000
#define rd_node rd_locator
#endif

#define SAILINGS 50000
#define CUSTOMERS 100000
#define HISTORY_MICROS (180 * 86400e6)

/* What the table's fill factor allows, and how many rows a build puts in one entry of an index. */
#define ROWS_PER_PAGE 73
#define ADDRESSES_PER_ENTRY 132

#define PAGES_PER_TURN 256
#define PAGES_PER_WAIT 4096
#define SORTED_AT_ONCE (256 << 20)

typedef enum { SAILING, CUSTOMER, TEU, CENTS, REFERENCE_LOW, REFERENCE_HIGH, DRAWS } Draw;

/* The first two arguments of each function. The time of the last booking is also the seed. */
static int64 bookings;
static TimestampTz history_end;

static void read_history(FunctionCallInfo fcinfo)
{
    bookings = PG_GETARG_INT64(0);
    history_end = PG_GETARG_TIMESTAMPTZ(1);
}

/* SplitMix64. */
static uint64 draw(int64 id, Draw what)
{
    uint64 bits = history_end + (id * DRAWS + what) * UINT64CONST(0x9E3779B97F4A7C15);

    bits = (bits ^ bits >> 30) * UINT64CONST(0xBF58476D1CE4E5B9);
    bits = (bits ^ bits >> 27) * UINT64CONST(0x94D049BB133111EB);
    return bits ^ bits >> 31;
}

static int32 sailing_of(int64 id)
{
    return Min(SAILINGS, (int32) (20 * exp(log(2501) * 0x1p-53 * (int64) (draw(id, SAILING) >> 11))) - 19);
}

static int32 customer_of(int64 id)
{
    return 1 + draw(id, CUSTOMER) % CUSTOMERS;
}

static int16 teu_of(int64 id)
{
    return 1 + draw(id, TEU) % 4;
}

static TimestampTz time_of(int64 id)
{
    return history_end - (int64) (HISTORY_MICROS * (1 - (double) id / bookings));
}

static ItemPointerData address_of(int64 id)
{
    ItemPointerData address;

    ItemPointerSet(&address, (id - 1) / ROWS_PER_PAGE, 1 + (id - 1) % ROWS_PER_PAGE);
    return address;
}

static BlockNumber heap_blocks(void)
{
    return (bookings - 1) / ROWS_PER_PAGE + 1;
}

static void add_item(Page page, void *item, Size size, OffsetNumber at)
{
    if (PageAddItem(page, item, size, at, false, false) == InvalidOffsetNumber)
        elog(ERROR, "a page is too full");
}

static void check_for_cancel(void)
{
    if (QueryCancelPending || ProcDiePending)
        CHECK_FOR_INTERRUPTS();
}

/* An interrupt is also where a bulk writer waits for the pageservers. No analyst waits here, so that is rare. */
static void count_page(void)
{
    static uint64 pages;

    if (++pages % PAGES_PER_WAIT == 0)
        CHECK_FOR_INTERRUPTS();
    check_for_cancel();
}

static void append_page(Relation relation, ForkNumber fork, BlockNumber block, Page page)
{
    log_newpage(&relation->rd_node, fork, block, page, fork == MAIN_FORKNUM);
    smgrextend(RelationGetSmgr(relation), fork, block, page, true);
    count_page();
}

static MemoryContext new_scratch(void)
{
    return AllocSetContextCreate(CurrentMemoryContext, "one page", ALLOCSET_DEFAULT_SIZES);
}

static void make_heap_page(Relation table, BlockNumber block, Page page)
{
    int64 first = (int64) block * ROWS_PER_PAGE + 1;
    Datum status = CStringGetTextDatum("booked");

    PageInit(page, BLCKSZ, 0);
    PageSetAllVisible(page);
    for (int64 id = first; id < first + ROWS_PER_PAGE && id <= bookings; id++) {
        uint64 reference[2] = {(draw(id, REFERENCE_LOW) & ~(UINT64CONST(0xF) << 52)) | UINT64CONST(4) << 52,
                               (draw(id, REFERENCE_HIGH) & ~UINT64CONST(0xC0)) | 0x80};
        Numeric amount = int64_div_fast_to_numeric(50000 + draw(id, CENTS) % 1950001, 2);
        Datum values[10] = {Int64GetDatum(id), Int32GetDatum(sailing_of(id)), Int32GetDatum(customer_of(id)),
                            Int16GetDatum(1 + id % 4), Int16GetDatum(teu_of(id)), NumericGetDatum(amount), status,
                            PointerGetDatum(reference), TimestampTzGetDatum(time_of(id))};
        bool nulls[10] = {[9] = true};
        HeapTuple row = heap_form_tuple(RelationGetDescr(table), values, nulls);

        row->t_data->t_infomask = (row->t_data->t_infomask & ~HEAP_XACT_MASK) | HEAP_XMIN_FROZEN | HEAP_XMAX_INVALID;
        HeapTupleHeaderSetXmin(row->t_data, FrozenTransactionId);
        HeapTupleHeaderSetXmax(row->t_data, InvalidTransactionId);
        HeapTupleHeaderSetCmin(row->t_data, FirstCommandId);
        row->t_data->t_ctid = address_of(id);
        add_item(page, row->t_data, row->t_len, InvalidOffsetNumber);
    }
}

/* write_heap(bookings, end, table, session, sessions, first_turn). The sessions run side by side, and extend the table in turn. */
PG_FUNCTION_INFO_V1(write_heap);
Datum write_heap(PG_FUNCTION_ARGS)
{
    Relation table = relation_open(PG_GETARG_OID(2), RowExclusiveLock);
    PGAlignedBlock *pages = (PGAlignedBlock *) TYPEALIGN(BLCKSZ, palloc((PAGES_PER_TURN + 1) * BLCKSZ));
    MemoryContext scratch = new_scratch();

    read_history(fcinfo);
    for (BlockNumber first = (PG_GETARG_INT32(5) + PG_GETARG_INT32(3)) * PAGES_PER_TURN; first < heap_blocks(); first += PG_GETARG_INT32(4) * PAGES_PER_TURN) {
        BlockNumber count = Min(PAGES_PER_TURN, heap_blocks() - first);

        for (BlockNumber i = 0; i < count; i++) {
            MemoryContext outer = MemoryContextSwitchTo(scratch);

            make_heap_page(table, first + i, pages[i].data);
            MemoryContextSwitchTo(outer);
            MemoryContextReset(scratch);
            log_newpage(&table->rd_node, MAIN_FORKNUM, first + i, pages[i].data, true);
            count_page();
        }
        while (RelationGetNumberOfBlocks(table) < first) {
            pg_usleep(1000);
            check_for_cancel();
        }
        for (BlockNumber i = 0; i < count; i++)
            smgrextend(RelationGetSmgr(table), MAIN_FORKNUM, first + i, pages[i].data, true);
    }
    relation_close(table, NoLock);
    PG_RETURN_VOID();
}

/* write_map(bookings, end, table) marks every page as visible and frozen, with two bits each. */
PG_FUNCTION_INFO_V1(write_map);
Datum write_map(PG_FUNCTION_ARGS)
{
    Relation table = relation_open(PG_GETARG_OID(2), AccessExclusiveLock);
    Page page = (Page) TYPEALIGN(BLCKSZ, palloc(2 * BLCKSZ));
    BlockNumber per_page = (BLCKSZ - MAXALIGN(SizeOfPageHeaderData)) * 4;

    read_history(fcinfo);
    smgrcreate(RelationGetSmgr(table), VISIBILITYMAP_FORKNUM, false);
    for (BlockNumber first = 0; first < heap_blocks(); first += per_page) {
        PageInit(page, BLCKSZ, 0);
        for (BlockNumber i = 0; i < Min(per_page, heap_blocks() - first); i++)
            PageGetContents(page)[i / 4] |= 3 << i % 4 * 2;
        append_page(table, VISIBILITYMAP_FORKNUM, first / per_page, page);
    }
    relation_close(table, NoLock);
    PG_RETURN_VOID();
}

/* A B-tree that is written one level after another, from its leaves. */
typedef struct {
    Relation index;
    BTScanInsert key;
    uint32 level;
    BlockNumber first_block, block;
    /* An earlier call has written so many. */
    BlockNumber written_blocks;
    Page page;
    /* Each page's lower bound, with the link to it. */
    List *pivots;
    MemoryContext lasting, scratch;
} Tree;

static void begin_page(Tree *tree, IndexTuple lower_bound)
{
    MemoryContext outer = MemoryContextSwitchTo(tree->lasting);
    IndexTuple pivot = CopyIndexTuple(lower_bound);

    BTreeTupleSetDownLink(pivot, tree->block);
    tree->pivots = lappend(tree->pivots, pivot);
    MemoryContextSwitchTo(outer);
    _bt_pageinit(tree->page, BLCKSZ);
}

static IndexTupleData minus_infinity(BlockNumber link)
{
    IndexTupleData entry = {.t_info = sizeof(IndexTupleData)};

    BTreeTupleSetNAtts(&entry, 0, false);
    BTreeTupleSetDownLink(&entry, link);
    return entry;
}

static void begin_level(Tree *tree)
{
    IndexTupleData lowest = minus_infinity(0);

    tree->first_block = tree->block;
    tree->pivots = NIL;
    begin_page(tree, &lowest);
}

/* The last page of a level has no high key. */
static void end_page(Tree *tree, IndexTuple high_key)
{
    BTPageOpaque links = (BTPageOpaque) PageGetSpecialPointer(tree->page);
    bool is_first = tree->block == tree->first_block;

    if (high_key != NULL)
        add_item(tree->page, high_key, IndexTupleSize(high_key), P_HIKEY);
    links->btpo_prev = is_first ? P_NONE : tree->block - 1;
    links->btpo_next = high_key == NULL ? P_NONE : tree->block + 1;
    links->btpo_level = tree->level;
    links->btpo_flags = (tree->level == 0 ? BTP_LEAF : 0) | (is_first && high_key == NULL ? BTP_ROOT : 0);
    if (tree->block >= tree->written_blocks)
        append_page(tree->index, MAIN_FORKNUM, tree->block, tree->page);
    tree->block++;
}

static bool has_room(Tree *tree, IndexTuple entry, int fill_factor)
{
    return PageGetFreeSpace(tree->page) >= IndexTupleSize(entry) + BLCKSZ * (100 - fill_factor) / 100;
}

static void add_leaf_entry(Tree *tree, Datum *values, const int64 *ids, int count)
{
    MemoryContext outer = MemoryContextSwitchTo(tree->scratch);
    bool nulls[2] = {false};
    ItemPointerData addresses[ADDRESSES_PER_ENTRY];
    IndexTuple entry = index_form_tuple(RelationGetDescr(tree->index), values, nulls);
    bool is_new_page;

    for (int i = 0; i < count; i++)
        addresses[i] = address_of(ids[i]);
    entry->t_tid = addresses[0];
    if (count > 1)
        entry = _bt_form_posting(entry, addresses, count);
    is_new_page = !has_room(tree, entry, BTREE_DEFAULT_FILLFACTOR);
    if (is_new_page) {
        IndexTuple last = (IndexTuple) PageGetItem(tree->page, PageGetItemId(tree->page, PageGetMaxOffsetNumber(tree->page)));
        IndexTuple bound = _bt_truncate(tree->index, last, entry, tree->key);

        end_page(tree, bound);
        begin_page(tree, bound);
    }
    add_item(tree->page, entry, IndexTupleSize(entry), InvalidOffsetNumber);
    MemoryContextSwitchTo(outer);
    if (is_new_page)
        MemoryContextReset(tree->scratch);
}

/* Ends the leaves, and writes all above them. */
static void finish_tree(Tree *tree)
{
    Buffer meta;

    for (end_page(tree, NULL); list_length(tree->pivots) > 1; end_page(tree, NULL)) {
        List *children = tree->pivots;
        ListCell *cell;

        tree->level++;
        begin_level(tree);
        foreach (cell, children) {
            IndexTuple pivot = lfirst(cell);
            IndexTupleData lowest = minus_infinity(BTreeTupleGetDownLink(pivot));

            if (!has_room(tree, pivot, BTREE_NONLEAF_FILLFACTOR)) {
                end_page(tree, pivot);
                begin_page(tree, pivot);
            }
            if (PageIsEmpty(tree->page))
                pivot = &lowest;
            add_item(tree->page, pivot, IndexTupleSize(pivot), InvalidOffsetNumber);
        }
    }
    meta = ReadBuffer(tree->index, BTREE_METAPAGE);
    LockBuffer(meta, BUFFER_LOCK_EXCLUSIVE);
    START_CRIT_SECTION();
    _bt_initmetapage(BufferGetPage(meta), tree->block - 1, tree->level, true);
    MarkBufferDirty(meta);
    log_newpage_buffer(meta, true);
    END_CRIT_SECTION();
    UnlockReleaseBuffer(meta);
}

/* A counting sort, of as many keys at a time as fit. An index of two columns has the time as its second. */
static void add_in_order_of(Tree *tree, int32 (*key_of)(int64), int32 keys)
{
    int per_entry = IndexRelationGetNumberOfAttributes(tree->index) == 1 ? ADDRESSES_PER_ENTRY : 1;
    /* How many rows have a lesser key. */
    int64 *before = palloc0((keys + 2) * sizeof(int64)), *next = palloc((keys + 2) * sizeof(int64));
    int64 *ids = palloc_extended(Min(bookings, SORTED_AT_ONCE) * sizeof(int64), MCXT_ALLOC_HUGE);

    for (int64 id = 1; id <= bookings; id++)
        before[key_of(id) + 1]++;
    for (int32 key = 1; key <= keys; key++)
        before[key + 1] += before[key];
    memcpy(next, before, (keys + 2) * sizeof(int64));
    for (int32 low = 1, high = 1; low <= keys; low = high) {
        while (high <= keys && before[high + 1] - before[low] <= SORTED_AT_ONCE)
            high++;
        if (high == low)
            elog(ERROR, "one key has too many rows");
        for (int64 id = 1; id <= bookings; id++) {
            int32 key = key_of(id);

            if (low <= key && key < high)
                ids[next[key]++ - before[low]] = id;
            check_for_cancel();
        }
        for (int32 key = low; key < high; key++)
            for (int64 at = before[key]; at < before[key + 1]; at += per_entry) {
                int64 *own = &ids[at - before[low]];
                Datum values[2] = {Int32GetDatum(key), TimestampTzGetDatum(time_of(*own))};

                add_leaf_entry(tree, values, own, Min(per_entry, before[key + 1] - at));
            }
    }
}

/* write_index(bookings, end, index) */
PG_FUNCTION_INFO_V1(write_index);
Datum write_index(PG_FUNCTION_ARGS)
{
    Relation index = relation_open(PG_GETARG_OID(2), RowExclusiveLock);
    const char *column = NameStr(TupleDescAttr(RelationGetDescr(index), 0)->attname);
    Tree tree = {.index = index, .key = _bt_mkscankey(index, NULL), .block = BTREE_METAPAGE + 1,
                 .page = (Page) TYPEALIGN(BLCKSZ, palloc(2 * BLCKSZ)), .lasting = CurrentMemoryContext, .scratch = new_scratch()};

    read_history(fcinfo);
    tree.written_blocks = RelationGetNumberOfBlocks(index);
    begin_level(&tree);
    if (strcmp(column, "customer_id") == 0)
        add_in_order_of(&tree, customer_of, CUSTOMERS);
    else if (strcmp(column, "sailing_id") == 0)
        add_in_order_of(&tree, sailing_of, SAILINGS);
    else
        for (int64 id = 1; id <= bookings; id++)
            add_leaf_entry(&tree, (Datum[]) {Int64GetDatum(id)}, &id, 1);
    finish_tree(&tree);
    relation_close(index, NoLock);
    PG_RETURN_VOID();
}

/* sold_teu(bookings, end) gives each sailing's, from the first. */
PG_FUNCTION_INFO_V1(sold_teu);
Datum sold_teu(PG_FUNCTION_ARGS)
{
    Datum *sold = palloc0(SAILINGS * sizeof(Datum));

    read_history(fcinfo);
    for (int64 id = 1; id <= bookings; id++)
        sold[sailing_of(id) - 1] += teu_of(id);
    PG_RETURN_ARRAYTYPE_P(construct_array(sold, SAILINGS, INT8OID, sizeof(int64), true, TYPALIGN_DOUBLE));
}
