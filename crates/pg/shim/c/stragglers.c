/*
 * Makes a request wait for commits that an analyst may have read, and that PostgreSQL does not show yet.
 *
 * A commit is visible here a moment after its record is written. If its backend is held up just then,
 * another's reply sends the record on. A majority must have answered since, so nearly no request waits.
 */
#include "shim.h"

#include "access/xact.h"
#include "postmaster/postmaster.h"
#include "storage/proc.h"

#define WAIT_US_MIN 20
#define WAIT_US_MAX 5000

typedef struct {
    /* Its record ends beyond this. */
    _Atomic uint64 mark;
    _Atomic bool is_of_prepared;
} Commit;

/* By the number of the process. */
static struct {
    _Atomic uint64 under_way[MAX_BACKENDS / 64 + 1];
    Commit commits[MAX_BACKENDS];
} *shared;

static bool is_committing;

void stragglers_begin_commit(bool is_of_prepared)
{
    const int me = MyProc - ProcGlobal->allProcs;

    atomic_store_explicit(&shared->commits[me].is_of_prepared, is_of_prepared, memory_order_relaxed);
    atomic_store_explicit(&shared->commits[me].mark, channel->written, memory_order_relaxed);
    shared->under_way[me / 64] |= UINT64CONST(1) << me % 64;
    is_committing = true;
}

void stragglers_end_commit(void)
{
    const int me = MyProc - ProcGlobal->allProcs;

    if (is_committing)
        shared->under_way[me / 64] &= ~(UINT64CONST(1) << me % 64);
    is_committing = false;
}

/* Until it begins on its record it may wait for a lock of the caller's. From then on it takes none. */
static bool straggles(int number, uint64 announced)
{
    const volatile PGPROC *process = &ProcGlobal->allProcs[number];
    TransactionId id;

    if (!(shared->under_way[number / 64] >> number % 64 & 1) || shared->commits[number].mark >= announced)
        return false;
    /* Its transaction is another process's, so there is no telling how far it has come. */
    if (shared->commits[number].is_of_prepared)
        return process->waitLock == NULL;
    if (process->delayChkptFlags & DELAY_CHKPT_START)
        return true;
    pg_read_barrier();
    id = process->xid;
    return TransactionIdIsValid(id) && TransactionIdDidCommit(id);
}

void stragglers_await(void)
{
    const uint64 announced = channel->announced;

    if (MyProc == NULL || !OidIsValid(MyDatabaseId) || is_committing)
        return;
    for (int word = 0; word <= MaxBackends / 64; word++) {
        for (uint64 bits = shared->under_way[word]; bits != 0; bits &= bits - 1) {
            for (long us = WAIT_US_MIN; straggles(word * 64 + __builtin_ctzll(bits), announced); us = Min(2 * us, WAIT_US_MAX)) {
                exit_if_fenced();
                pg_usleep(us);
            }
        }
    }
}

static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    if (event == XACT_EVENT_PRE_COMMIT && TransactionIdIsValid(GetTopTransactionIdIfAny()))
        stragglers_begin_commit(false);
    else
        stragglers_end_commit();
}

void stragglers_init(void)
{
    shared = map_zeros(sizeof(*shared));
    RegisterXactCallback(on_transaction_event, NULL);
}
