/* The gate, which holds every reply until the log that it could reflect is on a majority. */
#include "stream.h"

#include <linux/futex.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>

#include "access/xact.h"
#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "catalog/pg_control.h"
#include "libpq/libpq-be.h"
#include "libpq/pqsignal.h"
#include "storage/lwlock.h"
#include "storage/proc.h"
#include "utils/memutils.h"
#include "utils/timeout.h"
#include "utils/timestamp.h"

/* The supervisor ends an incarnation that has no lease sooner than this, unless it is frozen. */
#define LAPSE_NS_MAX (7 * NS_PER_SECOND)

/* How much of the database a reply can show. */
typedef enum { SHOWS_NOTHING, SHOWS_COMMITS, SHOWS_VALUES } Exposure;

static bool used_sequence;

static int client_socket = -1;

/* The log that had been handed over when the client last spoke, and whether no reply has been marked since. */
static XLogRecPtr written_at_request = PG_UINT64_MAX;
static bool is_request_new = true;

/* Whether the client has only whole messages in the clear, so that one more would make sense to it. */
static bool client_between_messages = true;
/* Whether the last of them was a ReadyForQuery. */
static bool client_between_replies = true;

static volatile sig_atomic_t owes_farewell;

/* Returns when woken on one of `bits`, when the word is not `seen`, or after at most a second. */
void wait_for_change(_Atomic uint64 *word, uint64 seen, uint32 bits)
{
    struct timespec deadline;

    clock_gettime(CLOCK_MONOTONIC, &deadline);
    deadline.tv_sec += 1;
    syscall(SYS_futex, word, FUTEX_WAIT_BITSET, (uint32) seen, &deadline, NULL, bits);
}

void wait_for_change_within(_Atomic uint64 *word, uint64 seen, uint64 wait_ns)
{
    syscall(SYS_futex, word, FUTEX_WAIT, (uint32) seen, &(struct timespec) {wait_ns / NS_PER_SECOND, wait_ns % NS_PER_SECOND});
}

/* Says nothing that depends on the database, and so needs no gate. */
static void say_farewell(void)
{
    static const char fields[] =
        "SFATAL\0VFATAL\0C08007\0"
        "Mthis primary has stopped, or has lost its majority of safekeepers\0"
        "DA transaction that was being committed either takes effect entirely or not at all.\0"
        "HReconnect, and check whether it did.\0";
    char message[5 + sizeof(fields)] = {'E', 0, 0, (4 + sizeof(fields)) >> 8, (char) (4 + sizeof(fields))};

    if (client_socket < 0 || !client_between_messages)
        return;
    memcpy(message + 5, fields, sizeof(fields));
    if (frames_are_on())
        frames_interject(message, sizeof(message));
    else
        REAL(send)(client_socket, message, sizeof(message), MSG_DONTWAIT | MSG_NOSIGNAL);
}

/* A backend that is told to quit in the middle of a reply, as when another has taken its leave first, ends here without a word. */
void _exit(int status)
{
    if (owes_farewell)
        say_farewell();
    for (;;)
        syscall(SYS_exit_group, status);
}

/* To the postmaster this exit is a crash, which ends the incarnation if nothing else has. */
static void take_leave(void)
{
    owes_farewell = true;
    _exit(2);
}

static bool is_over(void)
{
    uint64 lease_until_ns = channel->lease_until_ns;

    return channel->fenced || (lease_until_ns != 0 && now_ns(CLOCK_BOOTTIME) > lease_until_ns + LAPSE_NS_MAX);
}

void exit_if_fenced(void)
{
    if (is_over())
        take_leave();
}

/*
 * Not by PANIC, whose "internal error" no client retries: this is a failover like any other. By a
 * signal, because a postmaster that exits while it starts is taken to have refused its settings.
 */
void end_incarnation(const char *why)
{
    /* Not through stderr's stream, which says nothing while the disk is short. */
    dprintf(STDERR_FILENO, "tidemark: this PostgreSQL must end: %s\n", why);
    channel->fenced = 1;
    say_farewell();
    raise(SIGKILL);
    abort();
}

void gate_note_sequence(void)
{
    used_sequence = true;
}

/* Its record has been written, and so has that of every value which it can have had. */
void gate_note_commit(void)
{
    used_sequence = false;
}

void gate_note_request(void)
{
    written_at_request = channel->written;
    is_request_new = true;
    stragglers_await();
}

/*
 * The next primary skips UNLOGGED_XIDS_MAX ids beyond those in the log. A reply may show any id that has been given out,
 * so the log must be no further behind. The record is made by hand, since an error may interrupt the assembly of another.
 */
void gate_log_newest_transaction_id(void)
{
    FullTransactionId next = ShmemVariableCache->nextXid, newest = next;
    /* PostgreSQL asserts that a record is more than its header. */
    char one_zero[] = {(char) XLR_BLOCK_ID_DATA_SHORT, 1, 0};
    XLogRecord record = {.xl_tot_len = SizeOfXLogRecord + sizeof(one_zero), .xl_rmid = RM_XLOG_ID, .xl_info = XLOG_NOOP};
    XLogRecData body = {.data = one_zero, .len = sizeof(one_zero)};
    XLogRecData data = {.next = &body, .data = (char *) &record, .len = SizeOfXLogRecord};
    XLogRecPtr end;

    if (next.value <= channel->logged_next_xid + UNLOGGED_XIDS_MAX)
        return;
    FullTransactionIdRetreat(&newest);
    record.xl_xid = XidFromFullTransactionId(newest);
    INIT_CRC32C(record.xl_crc);
    COMP_CRC32C(record.xl_crc, one_zero, sizeof(one_zero));
    while ((end = XLogInsertRecord(&data, InvalidXLogRecPtr, 0, 0, false)) == InvalidXLogRecPtr)
        ;
    XLogFlush(end);
    raise_to(&channel->logged_next_xid, next.value);
}

/*
 * A sequence's value is in use before its record is written, and that record may be another
 * transaction's.
 */
static void write_log_behind_values(void)
{
    /* Outside a critical section no lock of the log is held, and any other may be. */
    if (CritSectionCount > 0 || MyProc == NULL || !OidIsValid(MyDatabaseId))
        return;
    gate_log_newest_transaction_id();
    if (IsTransactionState())
        sequences_note_used(false);
    if (used_sequence || CurrentMemoryContext == ErrorContext)
        ring_flush();
    else if (TransactionIdIsValid(GetTopTransactionIdIfAny()))
        XLogFlush(XactLastRecEnd);
    used_sequence &= IsTransactionOrTransactionBlock();
}

/* Everyone who has been woken joins in, a bit at a time, so the work spreads over the cores. */
static void wake_others(void)
{
    for (uint64 bits; (bits = channel->gate_bits_to_wake) != 0;) {
        uint64 bit = bits & -bits;

        if (atomic_fetch_and(&channel->gate_bits_to_wake, ~bit) & bit)
            syscall(SYS_futex, &channel->gate_changes, FUTEX_WAKE_BITSET, INT_MAX, NULL, NULL, (uint32) bit);
    }
}

static void doze(uint64 changes, XLogRecPtr needed)
{
    wait_for_change(&channel->gate_changes, changes, 1u << (needed >> GATE_BIT_SHIFT) % 32);
    wake_others();
}

/* The log that a line of the server's log can reflect. The line may be stale, so it needs no lease. */
XLogRecPtr gate_mark_line(void)
{
    /* No row is read in these, and the position cannot be asked for: see find_needed. */
    if (CritSectionCount > 0 || MyProc == NULL || sigismember(&BlockSig, SIGQUIT))
        return InvalidXLogRecPtr;
    return ring_publish();
}

/* For a line that the supervisor cannot hold. It follows those that are held. False if the wait is in vain. */
bool gate_admits_line(XLogRecPtr needed)
{
    const uint64 held = channel->lines_held;

    owes_farewell = true;
    for (long us = 100; (channel->safe_log < needed || channel->lines_written < held) && !is_over(); us = Min(2 * us, 5000))
        pg_usleep(us);
    owes_farewell = false;
    return channel->safe_log >= needed;
}

/* Cancel and terminate do not end this wait: they could only let the reply out early. */
static void wait_at_gate(XLogRecPtr needed)
{
    for (;;) {
        uint64 changes = channel->gate_changes;
        uint64 now = now_ns(CLOCK_BOOTTIME);

        if (channel->open_to >= needed && now < channel->lease_until_ns && !channel->fenced)
            break;
        owes_farewell = true;
        exit_if_fenced();
        doze(changes, needed);
    }
    owes_farewell = false;
}

/* PostgreSQL starts its timer for idleness before the reply has left. MAX_TIMEOUTS if none runs. */
static TimeoutId idle_timer(void)
{
    if (get_timeout_active(IDLE_IN_TRANSACTION_SESSION_TIMEOUT))
        return IDLE_IN_TRANSACTION_SESSION_TIMEOUT;
    return get_timeout_active(IDLE_SESSION_TIMEOUT) ? IDLE_SESSION_TIMEOUT : MAX_TIMEOUTS;
}

/* A client that waits for its reply is not idle. */
static void wait_off_the_clock(XLogRecPtr needed)
{
    TimeoutId timer = idle_timer();
    TimestampTz time_left;

    if (timer == MAX_TIMEOUTS) {
        wait_at_gate(needed);
        return;
    }
    time_left = get_timeout_finish_time(timer) - GetCurrentTimestamp();
    disable_timeout(timer, false);
    wait_at_gate(needed);
    enable_timeout_at(timer, GetCurrentTimestamp() + time_left);
}

static bool ends_with_ready_for_query(const char *bytes, size_t length)
{
    return length >= 6 && memcmp(bytes + length - 6, "Z\0\0\0\5", 5) == 0;
}

/*
 * Tells apart two replies that ORMs get all the time: to BEGIN, which is the same whatever the
 * database holds, and to a write that returns no row. Anything else may show anything.
 */
static Exposure exposure_of(const char *bytes, size_t length)
{
    static const char bound_and_described[] = "2\0\0\0\4n\0\0\0\4";
    const size_t ready_bytes = 6;
    size_t at = 0;

    while (at < 10 && at + 5 <= length && memcmp(bytes + at, bound_and_described + at, 5) == 0)
        at += 5;
    if (at + 5 > length || memcmp(bytes + at, "C\0\0\0", 4) != 0 ||
        at + 1 + (uint8) bytes[at + 4] + ready_bytes != length || !ends_with_ready_for_query(bytes, length))
        return SHOWS_VALUES;
    return strcmp(bytes + at + 5, "BEGIN") == 0 ? SHOWS_NOTHING : SHOWS_COMMITS;
}

/*
 * A reply's mark is the log that it can reflect, plus the rounds of heartbeats that have begun. A majority must
 * answer something that was sent after the request came: a record of its own, or else one more round.
 * The count is read after the position, and the supervisor raises it before it reads that.
 */
static XLogRecPtr next_mark(void)
{
    static XLogRecPtr mark;
    XLogRecPtr written = ring_publish(), own = Max(XactLastCommitEnd, XactLastRecEnd);
    bool needs_round = is_request_new && !(written_at_request < own && own <= written);
    uint64 rounds;

    if (needs_round)
        written = Max(written, channel->consumed);
    pg_memory_barrier();
    rounds = channel->rounds_begun + needs_round;
    if (needs_round) {
        raise_to(&channel->rounds_wanted, rounds);
        ring_doorbell(DOORBELL_FOR_ROUND);
    }
    mark = Max(mark, written + rounds);
    is_request_new = false;
    return mark;
}

/* Returns once all that this process has flushed is committed. */
void gate_await_log(void)
{
    wait_at_gate(next_mark());
}

/* How much of the log explains a reply that the gateway will hold, or UNKNOWN_END. */
static XLogRecPtr log_that_explains(Exposure exposure)
{
    const XLogRecPtr end = early_reckon();

    if (end == UNKNOWN_END || CritSectionCount > 0 || idle_timer() != MAX_TIMEOUTS)
        return UNKNOWN_END;
    if (exposure == SHOWS_VALUES && IsTransactionState())
        sequences_note_used(false);
    return exposure == SHOWS_VALUES && used_sequence ? UNKNOWN_END : end;
}

/*
 * A mark with no round in it, for log that has been published. It is never below the log that is safe, which has all that lies
 * behind the horizon. So a gateway has heard of each commit that it shows, and can bear witness to it.
 */
static XLogRecPtr early_mark(XLogRecPtr end)
{
    return end <= channel->safe_log ? channel->open_to : end + channel->rounds_begun;
}

/*
 * Finds the position that these bytes must wait for. Returns false if they must not leave at all.
 * If `early` is given, it may get a lower one, which is enough together with a gateway's roll call.
 */
static bool find_needed(bool is_for_client, const char *bytes, size_t length, XLogRecPtr *needed, XLogRecPtr *early)
{
    Exposure exposure = is_for_client && client_between_replies ? exposure_of(bytes, length) : SHOWS_VALUES;
    XLogRecPtr explained_by = UNKNOWN_END;

    /*
     * Asking for the position would overwrite the one that this process is busy advancing. And
     * the log behind a sequence's values cannot be written now, so a panic does not take them out.
     */
    if (CritSectionCount > 0 && (used_sequence || LWLockHeldByMe(WALWriteLock)))
        return false;
    /* A crash is announced from a signal handler, which may have interrupted a spinlock's holder. */
    if (channel->fenced || sigismember(&BlockSig, SIGQUIT))
        take_leave();
    if (is_for_client && walsender_is_streaming())
        exposure = SHOWS_NOTHING;
    if (early != NULL && exposure != SHOWS_NOTHING)
        explained_by = log_that_explains(exposure);
    if (exposure == SHOWS_VALUES && explained_by == UNKNOWN_END)
        write_log_behind_values();
    *needed = exposure == SHOWS_NOTHING ? InvalidXLogRecPtr : next_mark();
    if (early != NULL)
        *early = explained_by == UNKNOWN_END ? UNKNOWN_END : early_mark(explained_by);
    return true;
}

/* For bytes that the gateway will hold. Only the lease is waited for here, unless a timer must not run meanwhile. */
bool gate_mark(const char *bytes, size_t length, XLogRecPtr *needed, XLogRecPtr *early)
{
    if (!find_needed(true, bytes, length, needed, early))
        return false;
    wait_off_the_clock(idle_timer() == MAX_TIMEOUTS ? InvalidXLogRecPtr : *needed);
    if (*needed <= channel->open_to)
        *needed = InvalidXLogRecPtr;
    return true;
}

/*
 * Follows the messages from one write to the next. What is no message, as the answer to a request for TLS and
 * what that encrypts, reads as the start of a very long one. A ReadyForQuery puts the count right.
 */
static bool ends_a_message(const char *bytes, size_t length, bool ends_reply)
{
    enum { HEADER_BYTES = 5 };
    static size_t header_bytes_seen, body_bytes_left;
    static uint32 length_field;

    if (ends_reply)
        header_bytes_seen = body_bytes_left = length = 0;
    for (size_t at = 0; at < length;) {
        if (body_bytes_left > 0) {
            size_t taken = Min(body_bytes_left, length - at);

            at += taken;
            body_bytes_left -= taken;
            continue;
        }
        length_field = length_field << 8 | (uint8) bytes[at++];
        header_bytes_seen = (header_bytes_seen + 1) % HEADER_BYTES;
        if (header_bytes_seen == 0)
            body_bytes_left = (uint32) (length_field - sizeof(length_field));
    }
    return header_bytes_seen == 0 && body_bytes_left == 0;
}

ssize_t gate_note_sent(const char *bytes, ssize_t sent)
{
    if (sent <= 0)
        return sent;
    client_between_replies = ends_with_ready_for_query(bytes, sent);
    client_between_messages = ends_a_message(bytes, sent, client_between_replies);
    if (client_between_replies)
        placement_note_request();
    return sent;
}

/* Replies, notices and notifications leave through here, with or without TLS, and so does libpq. */
ssize_t send(int socket, const void *bytes, size_t length, int flags)
{
    XLogRecPtr needed;
    ssize_t sent;

    /* A backend speaks to its client before it can be asked to speak to anyone else. */
    if (client_socket < 0 && MyProcPort != NULL)
        client_socket = socket;
    if (socket == client_socket && frames_are_being_encrypted())
        return REAL(send)(socket, bytes, length, flags);
    if (socket == client_socket && frames_are_on() && !MyProcPort->ssl_in_use)
        return frames_write(bytes, length);
    if (IsUnderPostmaster && !channel->read_only) {
        if (!find_needed(socket == client_socket, bytes, length, &needed, NULL))
            return fail(EIO);
        wait_off_the_clock(needed);
    }
    sent = REAL(send)(socket, bytes, length, flags);
    return socket == client_socket ? gate_note_sent(bytes, sent) : sent;
}
