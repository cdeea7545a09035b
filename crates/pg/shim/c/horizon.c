/*
 * The horizon: an id below which every transaction has ended, and is on a majority if it committed.
 *
 * The unpinner holds it as its xmin, as a walsender does for a standby. So nothing that a later commit has deleted is pruned
 * or loses its index entry, and nothing that one has made is frozen or called all-visible. See "Why a reply may be early".
 *
 * That holds in all databases, while PostgreSQL lets a transaction hold up only its own. So the horizon is given up
 * for as long as the oldest transaction is in the way of another database, and no reply is early meanwhile.
 */
#include "shim.h"

#include "access/tableam.h"
#include "access/twophase.h"
#include "access/xlog.h"
#include "nodes/parsenodes.h"
#include "storage/ipc.h"
#include "storage/proc.h"
#include "storage/procarray.h"

#define ADVANCE_EVERY_NS 500000
#define CATCH_UP_NS_MAX NS_PER_SECOND
#define STANDSTILL_NS_MAX NS_PER_SECOND
#define WAIT_US 200

static struct {
    /* Invalid unless it is held, and all that was pruned without it is safe. */
    _Alignas(64) _Atomic TransactionId horizon;

    _Alignas(64) _Atomic uint64 advanced_ns, moved_ns;
    /* It guards the rest. */
    atomic_flag is_busy;
    volatile PGPROC *holder;
    /* Its xmin is the older of these. The second is invalid unless a read replica needs rows. */
    TransactionId held, held_for_replicas;
    /* The horizon once the log is safe so far. */
    TransactionId next;
    XLogRecPtr next_after;
    /* If valid, nothing is held until this transaction has ended. */
    TransactionId given_up_for;
} *shared;

static void (*plain_vacuum)(Relation, struct VacuumParams *, BufferAccessStrategy);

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

/* The first horizon is chosen once the xmin is in force, so it lies beyond all that was pruned before. */
static void begin_holding(void)
{
    shared->given_up_for = InvalidTransactionId;
    hold(GetOldestActiveTransactionId(), shared->held_for_replicas);
    choose_next();
}

static void advance(void)
{
    if (atomic_flag_test_and_set(&shared->is_busy))
        return;
    if (shared->holder != NULL && TransactionIdIsValid(shared->given_up_for)) {
        if (GetOldestActiveTransactionId() != shared->given_up_for)
            begin_holding();
    } else if (shared->holder != NULL && channel->safe_log >= shared->next_after) {
        if (shared->horizon != shared->next) {
            hold(shared->next, shared->held_for_replicas);
            shared->horizon = shared->next;
            shared->moved_ns = now_ns(CLOCK_MONOTONIC);
        }
        choose_next();
    }
    atomic_flag_clear(&shared->is_busy);
}

static void wait_until_free(void)
{
    while (atomic_flag_test_and_set(&shared->is_busy))
        pg_usleep(WAIT_US);
}

/* Prepared transactions come after the processes. */
static bool is_of_another_database(TransactionId id)
{
    for (uint32 i = 0; i < ProcGlobal->allProcCount + max_prepared_xacts; i++) {
        const volatile PGPROC *process = &ProcGlobal->allProcs[i];

        if (process->xid == id)
            return process->databaseId != MyDatabaseId;
    }
    return false;
}

static void give_up_if_held_by_another_database(void)
{
    static TransactionId last_looked_up;
    TransactionId oldest;

    if (shared->holder == NULL || TransactionIdIsValid(shared->given_up_for))
        return;
    oldest = GetOldestActiveTransactionId();
    if (oldest == last_looked_up || oldest == ReadNextTransactionId())
        return;
    if (!is_of_another_database(oldest)) {
        last_looked_up = oldest;
        return;
    }
    wait_until_free();
    if (shared->holder != NULL) {
        shared->horizon = InvalidTransactionId;
        shared->given_up_for = oldest;
        hold(InvalidTransactionId, shared->held_for_replicas);
    }
    atomic_flag_clear(&shared->is_busy);
}

/* Autovacuum runs no command. */
static void vacuum(Relation table, struct VacuumParams *parameters, BufferAccessStrategy strategy)
{
    give_up_if_held_by_another_database();
    plain_vacuum(table, parameters, strategy);
}

void horizon_note_commit(void)
{
    const uint64 now = now_ns(CLOCK_MONOTONIC);

    if (now - shared->advanced_ns < ADVANCE_EVERY_NS)
        return;
    shared->advanced_ns = now;
    advance();
    if (now > shared->moved_ns + STANDSTILL_NS_MAX)
        give_up_if_held_by_another_database();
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

static void change_holder(PGPROC *holder)
{
    wait_until_free();
    shared->horizon = InvalidTransactionId;
    shared->holder = holder;
    if (holder != NULL)
        begin_holding();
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

static bool is_held_before(TransactionId id)
{
    const TransactionId held = *(volatile TransactionId *) &shared->held;

    return TransactionIdIsValid(held) && TransactionIdPrecedes(held, id);
}

/* So that these find as much to be dead as they would in PostgreSQL. It is no matter of safety. */
void horizon_note_utility(Node *statement)
{
    TransactionId goal;
    uint64 began_ns;

    if (shared->holder == NULL || !(IsA(statement, VacuumStmt) || IsA(statement, ClusterStmt) || IsA(statement, IndexStmt) ||
                                    IsA(statement, ReindexStmt) || IsA(statement, AlterTableStmt)))
        return;
    give_up_if_held_by_another_database();
    goal = GetOldestActiveTransactionId();
    began_ns = now_ns(CLOCK_MONOTONIC);
    for (int tries = 0; is_held_before(goal) && now_ns(CLOCK_MONOTONIC) - began_ns < CATCH_UP_NS_MAX; tries++) {
        CHECK_FOR_INTERRUPTS();
        /* Two steps are enough if all the log is safe. */
        if (tries >= 2)
            pg_usleep(WAIT_US);
        advance();
    }
}

void horizon_init(void)
{
    TableAmRoutine *heap = (TableAmRoutine *) GetHeapamTableAmRoutine();

    shared = map_zeros(sizeof(*shared));
    make_writable(&heap->relation_vacuum);
    plain_vacuum = heap->relation_vacuum;
    heap->relation_vacuum = vacuum;
}
