/*
 * For a transaction whose commit is visible, a position by which its record ends.
 *
 * A commit is announced before its record is written, and its end is entered afterwards. Ids share entries, which only grow,
 * so an answer can be too high and never too low. See "Why a reply may be early".
 */
#include "shim.h"

#include "access/xact.h"
#include "access/xlog.h"
#include "storage/sinval.h"

#define ENTRIES 8192
#define SUBTRANSACTIONS_MAX 64

typedef struct {
    _Atomic uint64 end;
    _Atomic uint32 under_way;
} Ending;

static struct {
    /* Of commits that any reply may reflect: those that change the catalogs or set a sequence, and those whose ids are not entered. */
    _Alignas(64) Ending of_all;
    _Alignas(64) Ending by_id[ENTRIES];
} *shared;

static Ending *announced[SUBTRANSACTIONS_MAX + 2];
static int announced_count;

static void announce(Ending *ending)
{
    ending->under_way++;
    announced[announced_count++] = ending;
}

/* Before a change that is no row version under this transaction's ids. It lasts until the transaction ends. */
void endings_announce_to_all(void)
{
    if (announced_count == 0 || announced[0] != &shared->of_all)
        announce(&shared->of_all);
}

static void announce_commit(TransactionId id)
{
    SharedInvalidationMessage *messages;
    TransactionId *children;
    bool unused;
    const int child_count = xactGetCommittedChildren(&children);

    if (child_count > SUBTRANSACTIONS_MAX || xactGetCommittedInvalidationMessages(&messages, &unused) > 0) {
        endings_announce_to_all();
        return;
    }
    announce(&shared->by_id[id % ENTRIES]);
    for (int i = 0; i < child_count; i++)
        announce(&shared->by_id[children[i] % ENTRIES]);
}

static void conclude(XLogRecPtr end)
{
    while (announced_count > 0) {
        Ending *ending = announced[--announced_count];

        raise_to(&ending->end, end);
        ending->under_way--;
    }
}

static XLogRecPtr end_of(const Ending *ending)
{
    return ending->under_way > 0 ? UNKNOWN_END : ending->end;
}

XLogRecPtr endings_of(TransactionId id)
{
    return end_of(&shared->by_id[id % ENTRIES]);
}

XLogRecPtr endings_of_all(void)
{
    return end_of(&shared->of_all);
}

static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    const TransactionId id = GetTopTransactionIdIfAny();

    if (event == XACT_EVENT_PRE_COMMIT && TransactionIdIsValid(id)) {
        announce_commit(id);
    } else if (event == XACT_EVENT_COMMIT && TransactionIdIsValid(id)) {
        conclude(XactLastCommitEnd);
        horizon_note_commit();
    } else if (event != XACT_EVENT_PRE_COMMIT && event != XACT_EVENT_PRE_PREPARE && announced_count > 0) {
        conclude(GetXLogWriteRecPtr());
    }
}

/* It must come before all that may write at a commit, since the callback that is registered first runs last. */
void endings_init(void)
{
    shared = map_zeros(sizeof(*shared));
    RegisterXactCallback(on_transaction_event, NULL);
}
