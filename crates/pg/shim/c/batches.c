/*
 * Runs the requests of several sessions that the gateway has sent in one message, and answers them in one write.
 *
 * exchange.c is fed one session's envelope at a time, as if it had just been read. The next follows only once that session
 * has left. Whatever else happens stops the batch: the session that is here stays, and no later envelope is ever opened.
 */
#include "pooling.h"

#include <poll.h>
#include <signal.h>
#include <sys/socket.h>
#include <time.h>

#include "libpq/libpq-be.h"
#include "storage/ipc.h"
#include "utils/memutils.h"

#define REQUEST_NS_MAX 2000000
/* No request begins later than this after the first. */
#define BATCH_NS_MAX 4000000
#define LOOK_AGAIN_NS 200000
#define ROOM_WAIT_MS 100

static StringInfoData envelopes;
static uint64 began_ns, request_began_ns;

/* The frames so far. There is always room for the two that end a batch. */
static char replies[BATCH_REPLY_BYTES_MAX];
static size_t reply_bytes;

static timer_t timer;
static bool has_timer;

/* A signal's handler leaves all of the above alone while `is_busy`. */
static volatile sig_atomic_t is_running, is_busy, is_armed;

static void set_busy(bool now)
{
    atomic_signal_fence(memory_order_seq_cst);
    is_busy = now;
    atomic_signal_fence(memory_order_seq_cst);
}

static void say(uint64 word)
{
    frames_put_header(replies + reply_bytes, 0, word);
    reply_bytes += FRAME_HEADER_BYTES;
}

/* The gateway reads all of a batch's replies whatever its clients do, so this waits only for one that is paused. */
static void end_with(uint64 word)
{
    struct pollfd room = {.fd = shortcut_socket(), .events = POLLOUT};

    say(word);
    is_running = false;
    for (size_t sent = 0; sent < reply_bytes;) {
        ssize_t count = REAL(send)(room.fd, replies + sent, reply_bytes - sent, MSG_NOSIGNAL | MSG_DONTWAIT);

        if (count > 0) {
            sent += count;
        } else if ((errno == EAGAIN || errno == EINTR) && !ProcDiePending && !proc_exit_inprogress) {
            poll(&room, 1, ROOM_WAIT_MS);
        } else {
            /* Nothing may follow a part of them. */
            shutdown(room.fd, SHUT_RDWR);
            return;
        }
    }
}

/* Safe in a signal's handler. */
void batches_stop(void)
{
    int error = errno;

    if (!is_running || is_busy)
        return;
    set_busy(true);
    if (is_running)
        end_with(FRAME_BATCH_STOPPED);
    set_busy(false);
    errno = error;
}

static void arm(long in_ns)
{
    is_armed = true;
    timer_settime(timer, 0, &(struct itimerspec) {.it_value.tv_nsec = in_ns}, NULL);
}

/* The timer is left running when a batch ends, since the next usually comes before it fires. */
static void look(int signal_number pg_attribute_unused())
{
    int error = errno;
    uint64 age_ns = now_ns(CLOCK_MONOTONIC) - request_began_ns;

    is_armed = false;
    if (is_busy)
        arm(LOOK_AGAIN_NS);
    else if (is_running && age_ns < REQUEST_NS_MAX)
        arm(REQUEST_NS_MAX - age_ns);
    else
        batches_stop();
    errno = error;
}

static void stop_at_exit(int code pg_attribute_unused(), Datum unused pg_attribute_unused())
{
    batches_stop();
}

static void set_up(void)
{
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN + 1};
    MemoryContext outer = MemoryContextSwitchTo(TopMemoryContext);

    initStringInfo(&envelopes);
    MemoryContextSwitchTo(outer);
    before_shmem_exit(stop_at_exit, 0);
    has_timer = sigaction(event.sigev_signo, &(struct sigaction) {.sa_handler = look, .sa_flags = SA_RESTART}, NULL) == 0 &&
                timer_create(CLOCK_MONOTONIC, &event, &timer) == 0;
}

/* An error here would leave it open who has begun, so it ends the backend. */
static void open_envelope(StringInfo input, uint64 now)
{
    int length;

    ExitOnAnyError = true;
    if (pq_getmsgbyte(&envelopes) != SECTION_ENVELOPE)
        elog(FATAL, "the gateway sent a batch with something else than envelopes");
    length = pq_getmsgint(&envelopes, 4);
    resetStringInfo(input);
    appendBinaryStringInfo(input, pq_getmsgbytes(&envelopes, length), length);
    ExitOnAnyError = false;
    request_began_ns = now;
}

/* The `sections` are the last that `input` has. It gets the first envelope in their place. */
void batches_begin(const char *sections, size_t length, StringInfo input)
{
    if (is_running || MyProcPort->ssl_in_use || sections + length != input->data + input->len)
        elog(FATAL, "the gateway sent a batch out of turn");
    ExitOnAnyError = true;
    if (envelopes.data == NULL)
        set_up();
    resetStringInfo(&envelopes);
    appendBinaryStringInfo(&envelopes, sections, length);
    began_ns = now_ns(CLOCK_MONOTONIC);
    open_envelope(input, began_ns);
    set_busy(true);
    reply_bytes = 0;
    is_running = true;
    set_busy(false);
    if (!has_timer)
        batches_stop();
    else if (!is_armed)
        arm(REQUEST_NS_MAX);
}

/* Called when PostgreSQL wants more than `input` had. Returns whether that now has the next envelope. */
bool batches_go_on(bool has_session_left, StringInfo input)
{
    bool goes_on = false;

    if (!is_running)
        return false;
    set_busy(true);
    if (is_running && (!has_session_left || reply_bytes + 2 * FRAME_HEADER_BYTES > sizeof(replies))) {
        end_with(FRAME_BATCH_STOPPED);
    } else if (is_running) {
        uint64 now = now_ns(CLOCK_MONOTONIC);

        say(FRAME_SESSION_LEFT);
        goes_on = envelopes.cursor < envelopes.len && now - began_ns < BATCH_NS_MAX && !ProcDiePending;
        if (goes_on)
            open_envelope(input, now);
        else
            end_with(FRAME_BATCH_OVER);
    }
    set_busy(false);
    return goes_on;
}

/* Returns false if the caller must send this frame itself. */
bool batches_take_frame(const char *frame, size_t length)
{
    bool is_taken;

    /* The backend is ending in the middle of a batch's own bytes, and its last words would break them. */
    if (is_busy)
        return true;
    if (!is_running)
        return false;
    set_busy(true);
    is_taken = is_running && reply_bytes + length + 2 * FRAME_HEADER_BYTES <= sizeof(replies);
    if (is_taken) {
        memcpy(replies + reply_bytes, frame, length);
        reply_bytes += length;
    }
    set_busy(false);
    if (!is_taken)
        batches_stop();
    return is_taken;
}
