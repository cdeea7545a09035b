/*
 * What a shared backend sends to the gateway: frames, each marked with the position that its bytes
 * wait for. The gateway holds them until then, and the backend is free at once.
 */
#include "pooling.h"

#include <sys/socket.h>
#include <unistd.h>

#include "libpq/libpq-be.h"

typedef struct ssl_st SSL;
int SSL_write(SSL *tls, const void *bytes, int length);

static bool is_framing, is_writing, has_lent_turn;

/* The frame that is on its way. It is a copy, so a write that is tried again is the same write. */
static struct {
    char bytes[FRAME_HEADER_BYTES + sizeof(uint64) + FRAME_PAYLOAD_BYTES_MAX];
    size_t payload_bytes, length, sent;
} frame;

void frames_begin(void)
{
    is_framing = true;
}

bool frames_are_on(void)
{
    return is_framing;
}

/* If so, what OpenSSL sends is part of a frame. */
bool frames_are_being_encrypted(void)
{
    return is_writing && MyProcPort->ssl_in_use;
}

void frames_put_header(char *header, size_t length, XLogRecPtr needed)
{
    uint32 length_field = pg_hton32(length);
    uint64 needed_field = pg_hton64(needed);

    memcpy(header, &length_field, sizeof(length_field));
    memcpy(header + sizeof(length_field), &needed_field, sizeof(needed_field));
}

static void make_frame(const char *payload, size_t length, XLogRecPtr needed, XLogRecPtr early)
{
    const uint64 early_field = pg_hton64(early);
    const size_t early_bytes = early < needed ? sizeof(early_field) : 0;

    frames_put_header(frame.bytes, length | (early_bytes > 0 ? FRAME_HAS_EARLY : 0), needed);
    memcpy(frame.bytes + FRAME_HEADER_BYTES, &early_field, early_bytes);
    memcpy(frame.bytes + FRAME_HEADER_BYTES + early_bytes, payload, length);
    frame.payload_bytes = length;
    frame.length = FRAME_HEADER_BYTES + early_bytes + length;
    frame.sent = 0;
}

/* Positive once all of the frame has left. Otherwise it is what the failed call returned. */
static ssize_t write_frame(void)
{
    SSL *tls = exchange_tls();
    ssize_t count = 1;

    is_writing = true;
    if (batches_take_frame(frame.bytes, frame.length))
        frame.sent = frame.length;
    while (frame.sent < frame.length && count > 0) {
        const char *rest = frame.bytes + frame.sent;
        size_t length = frame.length - frame.sent;

        count = tls ? REAL(SSL_write)(tls, rest, length) : REAL(send)(shortcut_socket(), rest, length, MSG_NOSIGNAL);
        frame.sent += Max(count, 0);
    }
    is_writing = false;
    return count;
}

/* Stands in for a write to the client. PostgreSQL offers the same bytes again until it is told that they have left. */
ssize_t frames_write(const char *bytes, size_t length)
{
    /* Only the handler of SIGQUIT gets here inside a frame. Its warning would break that one, so it ends without. */
    if (is_writing)
        _exit(2);
    for (;;) {
        ssize_t outcome;

        if (frame.sent == frame.length) {
            size_t taken = Min(length, FRAME_PAYLOAD_BYTES_MAX);
            XLogRecPtr needed, early;

            if (!gate_mark(bytes, taken, &needed, &early))
                return fail(EIO);
            make_frame(bytes, taken, needed, early);
            has_lent_turn = false;
        }
        if ((outcome = write_frame()) <= 0)
            return outcome;
        if (frame.payload_bytes > 0 || length == 0)
            return gate_note_sent(bytes, Min(frame.payload_bytes, length));
    }
}

static void interject(const char *bytes, size_t length, XLogRecPtr position)
{
    int error = errno;

    if (is_framing && !is_writing && frame.sent == frame.length) {
        batches_stop();
        make_frame(bytes, length, position, UNKNOWN_END);
        write_frame();
    }
    errno = error;
}

/* For words that depend on nothing in the database. They are left unsaid if a frame is in the way. */
void frames_interject(const char *bytes, size_t length)
{
    interject(bytes, length, InvalidXLogRecPtr);
}

void frames_say_asleep(void)
{
    if (!has_lent_turn)
        interject("", 0, FRAME_ASLEEP);
}

/* It is lent until this backend has answered, so once is enough. */
void frames_lend_turn(void)
{
    if (!has_lent_turn)
        interject("", 0, FRAME_LENDS);
    has_lent_turn = true;
}

void frames_say_parked(void)
{
    frames_interject("", 0);
}

int SSL_write(SSL *tls, const void *bytes, int length)
{
    if (is_framing && tls == exchange_tls())
        return frames_write(bytes, length);
    return REAL(SSL_write)(tls, bytes, length);
}
