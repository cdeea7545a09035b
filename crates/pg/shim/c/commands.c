/*
 * Command ids, which the log lacks and a transaction needs to tell its own rows apart.
 *
 * A large statement gives all its rows the same one. So one id is remembered for a transaction in
 * each stretch of a table, and is put back into the pages that are fetched. A page on which all of
 * the running transactions' rows have the remembered ids need not stay.
 */
#include "shim.h"

#include "access/htup_details.h"
#include "common/hashfn.h"

/* 32 MB, and room for 8 TB of them. A page whose id finds no room stays pinned. */
#define STRETCH_BLOCKS 4096
#define NOTES (1 << 18)
#define PLACES 8

typedef struct {
    TransactionId xid;
    PageKey stretch;
} Subject;

typedef struct {
    Subject subject;
    CommandId command;
} Note;

/*
 * Only the unpinner writes these, before it lets go of a page that needs one, and it leaves a note
 * alone until its transaction has ended. So a reader whose page needs a note finds it whole.
 */
static Note *notes;

void commands_init(void)
{
    notes = map_zeros((NOTES + PLACES) * sizeof(Note));
}

bool is_heap_page(PageKey key, const char *page)
{
    const PageHeaderData *header = (const PageHeaderData *) page;

    return key.fork == MAIN_FORKNUM && header->pd_special == BLCKSZ && header->pd_lower <= BLCKSZ;
}

/* NULL unless it has a heap tuple's header. An extension's page may look like a heap's, and hold anything. */
static HeapTupleHeader tuple_at(const char *page, OffsetNumber offset)
{
    ItemId item = PageGetItemId(unconstify(char *, page), offset);
    HeapTupleHeader tuple = (HeapTupleHeader) (page + ItemIdGetOffset(item));
    size_t bitmap_bytes;

    if (!ItemIdIsNormal(item) || ItemIdGetOffset(item) % MAXIMUM_ALIGNOF != 0 ||
        ItemIdGetOffset(item) + SizeofHeapTupleHeader > BLCKSZ)
        return NULL;
    bitmap_bytes = tuple->t_infomask & HEAP_HASNULL ? BITMAPLEN(HeapTupleHeaderGetNatts(tuple)) : 0;
    return tuple->t_hoff == MAXALIGN(SizeofHeapTupleHeader + bitmap_bytes) && tuple->t_ctid.ip_posid != 0 ? tuple : NULL;
}

static bool is_ended_by_xmax(HeapTupleHeader tuple)
{
    return !(tuple->t_infomask & HEAP_XMAX_INVALID) && !HEAP_XMAX_IS_LOCKED_ONLY(tuple->t_infomask) &&
           TransactionIdIsValid(HeapTupleHeaderGetRawXmax(tuple));
}

/* Whose command the tuple names. A combo id stands for two, and both are of the transaction that made the tuple. */
static TransactionId commander_of(HeapTupleHeader tuple)
{
    if (!is_ended_by_xmax(tuple) || (tuple->t_infomask & HEAP_COMBOCID))
        return HeapTupleHeaderXminCommitted(tuple) ? InvalidTransactionId : HeapTupleHeaderGetRawXmin(tuple);
    return tuple->t_infomask & HEAP_XMAX_IS_MULTI ? InvalidTransactionId : HeapTupleHeaderGetRawXmax(tuple);
}

static bool may_be_running(TransactionId xid, TransactionId oldest_running)
{
    return TransactionIdIsNormal(xid) && !TransactionIdPrecedes(xid, oldest_running);
}

/* A quick look. A multixact does not say which of its members wrote, and 0 is the id that redo gives. */
bool commands_may_matter(const char *page, TransactionId oldest_running, bool *has_unnamed_writer)
{
    bool may_matter = false;

    for (OffsetNumber offset = PageGetMaxOffsetNumber(page); offset > 0; offset--) {
        HeapTupleHeader tuple = tuple_at(page, offset);

        if (tuple == NULL)
            continue;
        may_matter |= may_be_running(commander_of(tuple), oldest_running);
        *has_unnamed_writer |= (tuple->t_infomask & HEAP_XMAX_IS_MULTI) && is_ended_by_xmax(tuple) &&
                               HeapTupleHeaderGetRawCommandId(tuple) != FirstCommandId;
    }
    return may_matter;
}

static Subject subject_of(PageKey key, TransactionId xid)
{
    key.block /= STRETCH_BLOCKS;
    return (Subject){xid, key};
}

static Note *first_place(const Subject *subject)
{
    return &notes[hash_bytes((const unsigned char *) subject, sizeof(*subject)) % NOTES];
}

static Note *find_note(const Subject *subject)
{
    Note *first = first_place(subject);

    for (Note *note = first; note < first + PLACES; note++)
        if (memcmp(&note->subject, subject, sizeof(*subject)) == 0)
            return note;
    return NULL;
}

/* The first id that is met is the one that is remembered. */
static bool can_be_restored(const Subject *subject, CommandId command)
{
    Note *found = find_note(subject), *first = first_place(subject);

    if (found != NULL)
        return found->command == command;
    for (Note *note = first; note < first + PLACES; note++) {
        if (!was_running(note->subject.xid)) {
            *note = (Note){*subject, command};
            return true;
        }
    }
    return false;
}

/* A running transaction that needs this very page, if there is one. For the unpinner only. */
TransactionId commands_needed_by(PageKey key, const char *page)
{
    for (OffsetNumber offset = PageGetMaxOffsetNumber(page); offset > 0; offset--) {
        HeapTupleHeader tuple = tuple_at(page, offset);
        Subject subject = subject_of(key, tuple ? commander_of(tuple) : InvalidTransactionId);

        if (was_running(subject.xid) &&
            ((tuple->t_infomask & HEAP_COMBOCID) || HeapTupleHeaderIsSpeculative(tuple) ||
             !can_be_restored(&subject, HeapTupleHeaderGetRawCommandId(tuple))))
            return subject.xid;
    }
    return InvalidTransactionId;
}

/* For a page from a pageserver. One that was logged as an image has its ids already. */
void commands_restore(PageKey key, char *page)
{
    TransactionId oldest_running = oldest_running_xid();

    if (channel->read_only || !is_heap_page(key, page))
        return;
    for (OffsetNumber offset = PageGetMaxOffsetNumber(page); offset > 0; offset--) {
        HeapTupleHeader tuple = tuple_at(page, offset);
        Subject subject = subject_of(key, tuple ? commander_of(tuple) : InvalidTransactionId);
        Note *note;

        if (may_be_running(subject.xid, oldest_running) && HeapTupleHeaderGetRawCommandId(tuple) == FirstCommandId &&
            !(tuple->t_infomask & HEAP_COMBOCID) && (note = find_note(&subject)) != NULL)
            tuple->t_choice.t_heap.t_field3.t_cid = note->command;
    }
}
