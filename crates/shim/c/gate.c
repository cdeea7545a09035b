/* The log's way out through the ring, and the gate that holds every reply until that log is safe. */
#include "shim.h"

#include <linux/futex.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>

#include "access/xlog.h"
#include "storage/lwlock.h"

#define NS_PER_SECOND UINT64CONST(1000000000)

/* The supervisor ends an incarnation that has no lease sooner than this, unless it is frozen. */
#define LAPSE_NS_MAX (7 * NS_PER_SECOND)

/* Log that nobody waits for is handed over in pieces of about this size. */
#define UNANNOUNCED_BYTES_MAX (128 * 1024)

static int client_socket = -1;

/* Whether the client has only whole messages in the clear, so that one more would make sense to it. */
static bool client_between_messages = true;

static uint64 now_ns(clockid_t clock)
{
    struct timespec now;

    clock_gettime(clock, &now);
    return now.tv_sec * NS_PER_SECOND + now.tv_nsec;
}

/* Returns when woken on one of `bits`, when the word is not `seen`, or after at most a second. */
static void wait_for_change(_Atomic uint64 *word, uint64 seen, uint32 bits)
{
    struct timespec deadline;

    clock_gettime(CLOCK_MONOTONIC, &deadline);
    deadline.tv_sec += 1;
    syscall(SYS_futex, word, FUTEX_WAIT_BITSET, (uint32) seen, &deadline, NULL, bits);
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
    REAL(send)(client_socket, message, sizeof(message), MSG_DONTWAIT | MSG_NOSIGNAL);
}

/* To the postmaster this exit is a crash, which ends the incarnation if nothing else has. */
void exit_if_fenced(void)
{
    uint64 lease_until_ns = channel->lease_until_ns;

    if (channel->fenced || (lease_until_ns != 0 && now_ns(CLOCK_BOOTTIME) > lease_until_ns + LAPSE_NS_MAX)) {
        say_farewell();
        _exit(2);
    }
}

static void ring_doorbell(void)
{
    const uint64 once = 1;

    if (channel->doorbell_armed && atomic_exchange(&channel->doorbell_armed, 0))
        REAL(write)(DOORBELL_FD, &once, sizeof(once));
}

static void wait_for_room(XLogRecPtr end)
{
    for (uint64 consumed; end > (consumed = channel->consumed) + RING_BYTES;) {
        channel->ring_full = 1;
        ring_doorbell();
        exit_if_fenced();
        wait_for_change(&channel->consumed, consumed, FUTEX_BITSET_MATCH_ANY);
    }
}

/*
 * Takes the whole pages that PostgreSQL writes to a segment. It holds WALWriteLock, so there is
 * one writer. Others may still be filling the last page, and how much of it is final is known
 * only afterwards, to ring_publish.
 */
void ring_write(const char *bytes, size_t length, XLogRecPtr start)
{
    for (XLogRecPtr page = start; page < start + length; page += XLOG_BLCKSZ) {
        XLogRecPtr from;

        raise_to(&channel->written, page);
        wait_for_room(page + XLOG_BLCKSZ);
        from = channel->written;
        if (from < page + XLOG_BLCKSZ)
            memcpy((char *) channel + RING_OFFSET + from % RING_BYTES, bytes + (from - start),
                   page + XLOG_BLCKSZ - from);
    }
    if (channel->written > channel->consumed + UNANNOUNCED_BYTES_MAX)
        ring_doorbell();
}

/* Hands the supervisor all that PostgreSQL counts as written, and returns that position. */
XLogRecPtr ring_publish(void)
{
    XLogRecPtr written = GetXLogWriteRecPtr();

    if (written > channel->consumed) {
        raise_to(&channel->written, written);
        ring_doorbell();
    }
    return written;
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

/* Cancel and terminate do not end this wait: they could only let the reply out early. */
static void pass_gate(bool may_reflect_data)
{
    XLogRecPtr needed;

    /* A crash is announced from a signal handler, which may have interrupted a spinlock's holder. */
    if (channel->fenced)
        exit_if_fenced();
    needed = may_reflect_data ? ring_publish() : InvalidXLogRecPtr;
    for (;;) {
        uint64 changes = channel->gate_changes;
        uint64 now = now_ns(CLOCK_BOOTTIME);

        if (channel->open_to >= needed && now < channel->lease_until_ns && !channel->fenced)
            return;
        exit_if_fenced();
        wait_for_change(&channel->gate_changes, changes, 1u << (needed >> GATE_BIT_SHIFT) % 32);
        wake_others();
    }
}

/* ORMs send BEGIN by itself, and its reply is the same whatever the database holds. */
static bool is_reply_to_begin(const char *bytes, size_t length)
{
    static const char bound_and_described[] = "2\0\0\0\4n\0\0\0\4";
    static const char begun[] = "C\0\0\0\12BEGIN\0Z\0\0\0\5T";
    size_t prefix = length - (sizeof(begun) - 1);

    return (prefix == 0 || prefix == 5 || prefix == 10) && memcmp(bytes, bound_and_described, prefix) == 0 &&
           memcmp(bytes + prefix, begun, length - prefix) == 0;
}

static bool ends_with_ready_for_query(const char *bytes, size_t length)
{
    return length >= 6 && memcmp(bytes + length - 6, "Z\0\0\0\5", 5) == 0;
}

/* Replies, notices and notifications leave through here, with or without TLS, and so does libpq. */
ssize_t send(int socket, const void *bytes, size_t length, int flags)
{
    ssize_t sent;

    /* A backend speaks to its client before it can be asked to speak to anyone else. */
    if (client_socket < 0 && MyProcPort != NULL)
        client_socket = socket;
    if (IsUnderPostmaster && !channel->read_only) {
        /* Asking for the position would overwrite the one that this process is busy advancing. */
        if (CritSectionCount > 0 && LWLockHeldByMe(WALWriteLock)) {
            errno = EIO;
            return -1;
        }
        pass_gate(!(socket == client_socket && client_between_messages && is_reply_to_begin(bytes, length)));
    }
    sent = REAL(send)(socket, bytes, length, flags);
    if (sent > 0 && socket == client_socket)
        client_between_messages = ends_with_ready_for_query(bytes, sent);
    return sent;
}
