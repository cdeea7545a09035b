/* Where a backend sleeps: it tries not to, and what it waits for tells the gateway how much work to send. */
#include "replica.h"

#include <semaphore.h>
#include <sys/epoll.h>

#include "libpq/libpq-be.h"
#include "storage/proc.h"
#include "storage/s_lock.h"
#include "utils/wait_event.h"

#define SPIN_NS 50000
#define PARKED_AFTER_MS 25
#define ASLEEP_AFTER_MS 1

/*
 * A new queue at a row stands still while its first holder fills its caches, and each waiter that is parked lets one more join.
 * So a transaction's first wait for a row is parked later, by so much for each other waiter. The bound keeps a stuck row from holding up everyone.
 */
#define PARKED_LATER_MS 8
#define PARKED_LATER_MAX_MS 175

/* A transaction that has slept for locks this often was in a crowd. Once or twice is chance. */
#define CONTENDED_SLEEPS 4

static int lock_sleeps;
static bool has_waited_for_a_row;

bool waits_take_contention(void)
{
    bool was_contended = lock_sleeps >= CONTENDED_SLEEPS;

    lock_sleeps = 0;
    has_waited_for_a_row = false;
    return was_contended;
}

static void note_sleeps(int count)
{
    lock_sleeps = Min(lock_sleeps + count, CONTENDED_SLEEPS);
}

/*
 * PostgreSQL sleeps here for its inner locks. They are held for microseconds, and waking takes tens. It
 * wakes the next waiter only once the last has run, so a queue that has formed moves at that speed, and stays.
 */
int sem_wait(sem_t *semaphore)
{
    for (uint64 end = now_ns(CLOCK_MONOTONIC) + SPIN_NS; now_ns(CLOCK_MONOTONIC) < end; SPIN_DELAY()) {
        if (sem_trywait(semaphore) == 0)
            return 0;
    }
    note_sleeps(1);
    return REAL(sem_wait)(semaphore);
}

/* How long the wait that is beginning may last before the backend counts as parked. Negative for ever. */
static int patience_ms(uint32 event)
{
    switch (wait_class_of(event)) {
    case PG_WAIT_CLIENT:
        /* Between requests, the gateway knows of that by itself. */
        return event == WAIT_EVENT_CLIENT_READ && exchange_is_mid_request() ? PARKED_AFTER_MS : -1;
    case PG_WAIT_TIMEOUT:
    case PG_WAIT_EXTENSION:
        return ASLEEP_AFTER_MS;
    default:
        /* A table that is slow to grow is a slow primary. */
        return event == (PG_WAIT_LOCK | LOCKTAG_RELATION_EXTEND) ? -1 : PARKED_AFTER_MS;
    }
}

/* Read without the lock, since it is only compared. A lock's memory is never unmapped. */
static const void *head_of_lock_queue(void)
{
    const volatile LOCK *lock = MyProc != NULL ? MyProc->waitLock : NULL;

    return lock != NULL ? first_waiter_for(lock) : NULL;
}

/* At the lock that this backend waits for, itself included. Zero if it has just got it. */
static int count_waiters(void)
{
    const volatile LOCK *lock = MyProc != NULL ? MyProc->waitLock : NULL;

    return lock != NULL ? lock->nRequested - lock->nGranted : 0;
}

/* Where others wait for the same lock or page, the next request may well join them, and each that does slows all. */
static bool is_in_a_queue(uint32 event)
{
    if (wait_class_of(event) != PG_WAIT_LOCK)
        return is_for_anothers_read(event);
    return event == (PG_WAIT_LOCK | LOCKTAG_TUPLE) || lock_sleeps > 1 || count_waiters() != 1;
}

static int wait_for_request(int set, struct epoll_event *events, int room, int timeout_ms)
{
    int count;

    peer_note_wait(true);
    count = REAL(epoll_wait)(set, events, room, timeout_ms);
    peer_note_wait(false);
    /* A signal that gives the backend work sets its latch, which is an event. */
    if (count > 0)
        peer_note_work();
    return count;
}

/*
 * PostgreSQL sleeps here for users' locks, timers and other servers. A long sleep, unless it is in a
 * queue that moves, means that the backend's slowness says nothing about the primary's.
 */
int epoll_wait(int set, struct epoll_event *events, int room, int timeout_ms)
{
    uint32 event = *my_wait_event_info;
    int patience = frames_are_on() ? patience_ms(event) : -1;
    bool is_for_a_row = event == (PG_WAIT_LOCK | LOCKTAG_TRANSACTION) || event == (PG_WAIT_LOCK | LOCKTAG_TUPLE);
    int still_ms = 0, later_max_ms = is_for_a_row && !has_waited_for_a_row ? PARKED_LATER_MAX_MS : 0;

    has_waited_for_a_row |= is_for_a_row;
    withdrawals_note_sleep(event);
    conflicts_note_sleep(event);
    note_sleeps(wait_class_of(event) == PG_WAIT_LOCK);
    if (patience >= 0 && timeout_ms != 0)
        (is_in_a_queue(event) ? placement_note_sleep : frames_lend_turn)();
    while (patience >= 0 && (timeout_ms < 0 || timeout_ms > patience)) {
        const void *head = head_of_lock_queue();
        int count = REAL(epoll_wait)(set, events, room, patience);

        if (count != 0)
            return count;
        timeout_ms -= timeout_ms > 0 ? patience : 0;
        still_ms = head_of_lock_queue() == head ? still_ms + patience : 0;
        /* Whoever waits so long for a row is seldom alone. For a table, everyone may. */
        if (still_ms == 0 || is_for_a_row)
            note_sleeps(CONTENDED_SLEEPS);
        if (still_ms >= patience + Min(PARKED_LATER_MS * Max(count_waiters() - 1, 0), later_max_ms)) {
            frames_say_parked();
            break;
        }
    }
    if (event == WAIT_EVENT_CLIENT_READ && MyProcPort != NULL)
        return wait_for_request(set, events, room, timeout_ms);
    return lobby_screen(events, REAL(epoll_wait)(set, events, room, timeout_ms));
}
