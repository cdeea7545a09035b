/*
 * Makes bulk work give way while many small transactions are committing. At other times it runs as fast as it can.
 *
 * Commits wait for a core behind it, and for the safekeepers behind its WAL. It can measure both. So it rests in
 * proportion to how long it has itself waited for a core, and sends its WAL in small parts, with rests that follow how
 * long the last part took. A vacuum does not, since it must keep up with those very commits. See journal 352.
 */
#include "shim.h"

#include <fcntl.h>

#include "access/xact.h"
#include "executor/instrument.h"
#include "storage/proc.h"
#include "utils/backend_status.h"

#define MILLISECOND_NS (NS_PER_SECOND / 1000)

/* Work is bulk once its transaction has logged this much, or if it builds an index. */
#define TRANSACTION_BYTES_MIN (1024 * 1024)
#define PART_BYTES (256 * 1024)

/* With so many small commits a second the primary is crowded. It stays so for a while, or a stall would end that. */
#define CROWD_COMMITS_PER_SECOND 1000
#define COUNTING_NS (NS_PER_SECOND / 4)
#define CROWDED_NS NS_PER_SECOND

/* All bulk work together has the safekeepers for one such part of the time. */
#define LOG_PARTS 4
#define REST_PER_WAIT_FOR_CORE 16

/* So that it ends however crowded the primary is. */
#define REST_PER_RUN_MAX 19
#define REST_NS_MAX (400 * MILLISECOND_NS)

#define COMMIT_POLL_US 250
#define REST_POLL_US 2000

static struct {
    _Atomic uint64 small_commits;
    _Alignas(64) _Atomic bool is_crowded;
    /* When the next part of bulk WAL may be sent. */
    _Atomic uint64 log_free_at_ns;
    /* For its parallel workers. */
    _Alignas(64) _Atomic bool builds_index[PROCESSES_MAX];
} *shared;

typedef struct {
    uint64 at_ns, waited_for_core_ns;
} Mark;

static uint64 wal_bytes_at_start, wal_bytes_at_part;
/* Where this transaction's last rest ended. */
static Mark mark;

bool is_crowded(void)
{
    return shared->is_crowded;
}

/* The scheduler's count. Zero if the kernel keeps none. */
static uint64 waited_for_core_ns(void)
{
    char text[96] = "";
    const int fd = REAL(open)("/proc/self/schedstat", O_RDONLY | O_CLOEXEC);
    const char *second;

    if (fd < 0)
        return 0;
    second = REAL(read)(fd, text, sizeof(text) - 1) > 0 ? strchr(text, ' ') : NULL;
    REAL(close)(fd);
    return second != NULL ? strtoull(second, NULL, 10) : 0;
}

static bool has_logged_much(void)
{
    return pgWalUsage.wal_bytes - wal_bytes_at_start >= TRANSACTION_BYTES_MIN && MyBackendType == B_BACKEND &&
           !(MyProc->statusFlags & PROC_IN_VACUUM);
}

static bool builds_index(void)
{
    _Atomic bool *leaders = &shared->builds_index[(MyProc->lockGroupLeader ?: MyProc) - ProcGlobal->allProcs];

    if (MyBackendType == B_BACKEND)
        *leaders = MyBEEntry->st_progress_command == PROGRESS_COMMAND_CREATE_INDEX;
    return *leaders;
}

bool courtesy_is_due(void)
{
    return pgWalUsage.wal_bytes - wal_bytes_at_part >= PART_BYTES && has_logged_much() && is_crowded();
}

static bool may_wait(uint64 until_ns)
{
    return now_ns(CLOCK_MONOTONIC) < until_ns && !QueryCancelPending && !ProcDiePending;
}

/* Sends what has been logged, and says when this process may go on. */
static uint64 take_turn_at_log(uint64 latest_ns)
{
    const uint64 sent_ns = now_ns(CLOCK_MONOTONIC);
    const XLogRecPtr end = ring_flush();
    uint64 took_ns, free_at_ns = shared->log_free_at_ns, turn_end_ns;

    while (channel->announced < end && may_wait(sent_ns + REST_NS_MAX))
        pg_usleep(COMMIT_POLL_US);
    took_ns = now_ns(CLOCK_MONOTONIC) - sent_ns;
    do
        turn_end_ns = Min(Max(free_at_ns, sent_ns) + LOG_PARTS * took_ns, Max(latest_ns, free_at_ns));
    while (!atomic_compare_exchange_weak(&shared->log_free_at_ns, &free_at_ns, turn_end_ns));
    wal_bytes_at_part = pgWalUsage.wal_bytes;
    return turn_end_ns;
}

/* Where no lightweight lock is held. */
void courtesy_give_way(void)
{
    uint64 began_ns, latest_ns, until_ns;

    if (!is_crowded() || !IsTransactionState() || !(builds_index() || has_logged_much())) {
        mark.at_ns = 0;
        return;
    }
    began_ns = until_ns = latest_ns = now_ns(CLOCK_MONOTONIC);
    if (mark.at_ns != 0) {
        latest_ns += Min(REST_PER_RUN_MAX * (began_ns - mark.at_ns), REST_NS_MAX);
        until_ns += REST_PER_WAIT_FOR_CORE * (waited_for_core_ns() - mark.waited_for_core_ns);
    }
    if (courtesy_is_due()) {
        const uint64 turn_end_ns = take_turn_at_log(latest_ns);

        until_ns = Max(until_ns, turn_end_ns);
    }
    while (may_wait(Min(until_ns, latest_ns)))
        pg_usleep(REST_POLL_US);
    mark = (Mark) {now_ns(CLOCK_MONOTONIC), waited_for_core_ns()};
    channel->paced_ms += mark.at_ns / MILLISECOND_NS - began_ns / MILLISECOND_NS;
}

static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    if (event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PARALLEL_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE)
        return;
    if (event == XACT_EVENT_COMMIT && TransactionIdIsValid(GetTopTransactionIdIfAny()) && !has_logged_much())
        atomic_fetch_add_explicit(&shared->small_commits, 1, memory_order_relaxed);
    if (shared->builds_index[MyProc - ProcGlobal->allProcs])
        shared->builds_index[MyProc - ProcGlobal->allProcs] = false;
    wal_bytes_at_start = wal_bytes_at_part = pgWalUsage.wal_bytes;
    mark.at_ns = 0;
}

/* For the unpinner, at each of its ticks. */
void courtesy_watch(void)
{
    static uint64 counted_at_ns, counted, crowded_until_ns;
    const uint64 now = now_ns(CLOCK_MONOTONIC), commits = shared->small_commits;

    if (now - counted_at_ns < COUNTING_NS)
        return;
    if ((commits - counted) * NS_PER_SECOND / (now - counted_at_ns) >= CROWD_COMMITS_PER_SECOND)
        crowded_until_ns = now + CROWDED_NS;
    shared->is_crowded = now < crowded_until_ns;
    counted_at_ns = now;
    counted = commits;
}

void courtesy_init(void)
{
    shared = map_zeros(sizeof(*shared));
    RegisterXactCallback(on_transaction_event, NULL);
}
