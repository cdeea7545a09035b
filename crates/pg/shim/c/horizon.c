/*
 * The horizon: an id below which every transaction has ended, and is on a majority if it committed.
 *
 * The unpinner holds it as its xmin, as a walsender does for a standby. So nothing that a later commit has deleted is pruned
 * or loses its index entry, and nothing that one has made is frozen or called all-visible. See "Why a reply may be early".
 */
#include "shim.h"

#include "access/xlog.h"
#include "nodes/parsenodes.h"
#include "storage/ipc.h"
#include "storage/proc.h"
#include "storage/procarray.h"

#define ADVANCE_EVERY_NS 500000
#define CATCH_UP_NS_MAX NS_PER_SECOND
#define WAIT_US 200

static struct {
    /* Invalid unless it is held, and all that was pruned without it is safe. */
    _Alignas(64) _Atomic TransactionId horizon;

    _Alignas(64) _Atomic uint64 advanced_ns;
    /* It guards the rest. */
    atomic_flag is_busy;
    volatile PGPROC *holder;
    /* Its xmin is the older of these. The second is invalid unless a read replica needs rows. */
    TransactionId held, held_for_replicas;
    /* The horizon once the log is safe so far. */
    TransactionId next;
    XLogRecPtr next_after;
} *shared;

TransactionId horizon_now(void)
{
    return shared->horizon;
}

/* A transaction writes its commit record before it stops being active. */
static void choose_next(void)
{
    shared->next = GetOldestActiveTransactionId();
    shared->next_after = ring_publish();
}

static void hold(TransactionId own, TransactionId for_replicas)
{
    shared->held = own;
    shared->held_for_replicas = for_replicas;
    shared->holder->xmin = TransactionIdOlder(own, for_replicas);
}

static void advance(void)
{
    if (atomic_flag_test_and_set(&shared->is_busy))
        return;
    if (shared->holder != NULL && channel->safe_log >= shared->next_after) {
        if (shared->horizon != shared->next) {
            hold(shared->next, shared->held_for_replicas);
            shared->horizon = shared->next;
        }
        choose_next();
    }
    atomic_flag_clear(&shared->is_busy);
}

void horizon_note_commit(void)
{
    const uint64 now = now_ns(CLOCK_MONOTONIC);

    if (now - shared->advanced_ns < ADVANCE_EVERY_NS)
        return;
    shared->advanced_ns = now;
    advance();
}

static void wait_until_free(void)
{
    while (atomic_flag_test_and_set(&shared->is_busy))
        pg_usleep(WAIT_US);
}

/* For the unpinner, which has only one xmin. */
void horizon_hold_for_replicas(TransactionId xmin)
{
    if (shared->holder == NULL || shared->held_for_replicas == xmin)
        return;
    wait_until_free();
    hold(shared->held, xmin);
    atomic_flag_clear(&shared->is_busy);
}

/* The first horizon is chosen once the xmin is in force, so it lies beyond all that was pruned before. */
static void change_holder(PGPROC *holder)
{
    wait_until_free();
    shared->horizon = InvalidTransactionId;
    shared->holder = holder;
    if (holder != NULL) {
        hold(GetOldestActiveTransactionId(), InvalidTransactionId);
        choose_next();
    }
    atomic_flag_clear(&shared->is_busy);
}

static void let_go(int code pg_attribute_unused(), Datum unused pg_attribute_unused())
{
    change_holder(NULL);
}

/* For the unpinner. */
void horizon_watch(void)
{
    static bool is_holding;

    if (!is_holding && !RecoveryInProgress()) {
        is_holding = true;
        MyProc->statusFlags |= PROC_AFFECTS_ALL_HORIZONS;
        InitProcessPhase2();
        before_shmem_exit(let_go, 0);
        change_holder(MyProc);
    }
    advance();
}

/* So that these find as much to be dead as they would in PostgreSQL. It is no matter of safety. */
void horizon_note_utility(Node *statement)
{
    TransactionId goal;
    uint64 began_ns;

    if (!TransactionIdIsValid(shared->horizon) ||
        !(IsA(statement, VacuumStmt) || IsA(statement, ClusterStmt) || IsA(statement, IndexStmt) || IsA(statement, ReindexStmt)))
        return;
    goal = GetOldestActiveTransactionId();
    began_ns = now_ns(CLOCK_MONOTONIC);
    for (int tries = 0; TransactionIdPrecedes(shared->horizon, goal) && now_ns(CLOCK_MONOTONIC) - began_ns < CATCH_UP_NS_MAX; tries++) {
        CHECK_FOR_INTERRUPTS();
        /* Two steps are enough if all the log is safe. */
        if (tries >= 2)
            pg_usleep(WAIT_US);
        advance();
    }
}

void horizon_init(void)
{
    shared = map_zeros(sizeof(*shared));
}
