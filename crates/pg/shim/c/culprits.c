/* Tells the supervisor who keeps others waiting for a lock, and who has the oldest snapshot. It is only for the status, so little is locked. */
#include "pooling.h"

#include "access/twophase.h"
#include "storage/lock.h"
#include "storage/proc.h"
#include "utils/timestamp.h"
#include "utils/wait_event.h"

#define LOOK_INTERVAL_MS 100
#define CHAIN_MAX 16

static uint64 name_of(const PGPROC *process)
{
    Tenancy tenancy;
    bool is_pooled;

    if (process->pid == 0)
        return (uint64) process->xid << HOLDER_SHIFT | HOLDER_PREPARED;
    is_pooled = tenants_read(number_of_process(process), &tenancy) && !tenancy.goes_by_pid && tenancy.id != 0;
    return (uint64) (is_pooled ? tenancy.id : process->pid) << HOLDER_SHIFT |
           (process->wait_event_info == WAIT_EVENT_CLIENT_READ ? HOLDER_IDLE : HOLDER_ACTIVE);
}

/* If no holder's mode is in its way, it is queued behind one who waits for them. */
static PGPROC *blocker_of(const volatile PGPROC *waiter)
{
    LOCK *lock = waiter->waitLock;
    PGPROC *found = NULL;
    LOCKTAG tag;
    LWLock *partition;

    if (lock == NULL)
        return NULL;
    tag = lock->tag;
    partition = LockHashPartitionLock(LockTagHashCode(&tag));
    LWLockAcquire(partition, LW_SHARED);
    if (waiter->waitLock == lock && memcmp(&tag, &lock->tag, sizeof(tag)) == 0) {
        LOCKMASK conflicts = GetLocksMethodTable(lock)->conflictTab[waiter->waitLockMode];
        SHM_QUEUE *head = (SHM_QUEUE *) &lock->procLocks;

        for (SHM_QUEUE *link = head->next; link != head; link = link->next) {
            PROCLOCK *held = (PROCLOCK *) ((char *) link - offsetof(PROCLOCK, lockLink));

            if (held->tag.myProc == waiter || held->holdMask == 0)
                continue;
            if (found == NULL || (held->holdMask & conflicts))
                found = held->tag.myProc;
            if (held->holdMask & conflicts)
                break;
        }
    }
    LWLockRelease(partition);
    return found;
}

static void watch_locks(TimestampTz now)
{
    PGPROC *longest = NULL, *holder = NULL;
    TimestampTz since = now;

    for (int i = 0; i < MaxBackends; i++) {
        PGPROC *process = &ProcGlobal->allProcs[i];
        TimestampTz began = pg_atomic_read_u64(&process->waitStart);

        /* A wait that was cancelled leaves its time. */
        if (began != 0 && began < since && process->waitLock != NULL) {
            longest = process;
            since = began;
        }
    }
    for (int i = 0; i < CHAIN_MAX && longest != NULL && (longest = blocker_of(longest)) != NULL; i++)
        holder = longest;
    channel->lock_holder = holder != NULL ? name_of(holder) : 0;
    channel->lock_wait_us = now - since;
}

static void watch_snapshots(void)
{
    TransactionId next = XidFromFullTransactionId(ShmemVariableCache->nextXid), oldest = next;
    uint64 holder = 0;

    for (int i = 0; i < MaxBackends + max_prepared_xacts; i++) {
        const PGPROC *process = i < MaxBackends ? &ProcGlobal->allProcs[i] : &PreparedXactProcs[i - MaxBackends];
        TransactionId own = process->xid, seen = process->xmin;

        /* One that was prepared keeps its id when it is finished, but not in that array. */
        if (i >= MaxBackends ? own == InvalidTransactionId || ProcGlobal->xids[process->pgxactoff] != own
                             : process->pid == 0 || process == MyProc || (process->statusFlags & PROC_IN_VACUUM))
            continue;
        if (i < MaxBackends && TransactionIdIsNormal(seen) && TransactionIdPrecedes(seen, oldest)) {
            oldest = seen;
            holder = name_of(process);
        }
        /* Every snapshot goes back to the oldest transaction, so that is the cause. */
        if (TransactionIdIsNormal(own) && TransactionIdPrecedesOrEquals(own, oldest)) {
            oldest = own;
            holder = name_of(process);
        }
    }
    channel->oldest_holder = holder;
    channel->oldest_xid = (uint64) (next - oldest) << 32 | oldest;
}

void culprits_watch(void)
{
    static uint64 next_look_ns;

    if (now_ns(CLOCK_MONOTONIC) < next_look_ns)
        return;
    next_look_ns = now_ns(CLOCK_MONOTONIC) + LOOK_INTERVAL_MS * 1000000ULL;
    watch_locks(GetCurrentTimestamp());
    watch_snapshots();
}
