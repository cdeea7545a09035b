/*
 * The gateway's own messages, which travel among the client's and which PostgreSQL never sees.
 *
 * PostgreSQL is handed one message at a time. So when it asks for more it has finished with the
 * last, and what it sends is the answer to the one that it was handed.
 */
#include "pooling.h"

#include <sys/socket.h>

#include "libpq/libpq.h"
#include "utils/memutils.h"

#define HEADER_BYTES 5
#define READ_BYTES 16384

typedef struct ssl_st SSL;
int SSL_read(SSL *tls, void *bytes, int room);
int SSL_pending(const SSL *tls);

static const char CLOSE_UNNAMED[] = {'C', 0, 0, 0, 6, 'S', 0};

static const PQcommMethods *socket_methods;
static PQcommMethods filtering_methods;

static enum { NOT_SHARED, LOGGING_IN, SHARED } stage;

/* The client's, since it is read before any other can be opened. */
static SSL *client_tls;

/* Kept, so that a report with no sections needs no memory. */
static StringInfoData report;

static StringInfoData input;
/* Of the message that is being handed over. */
static size_t bytes_left;
static uint64 messages_taken;
static bool is_mid_request;

/* The types of the messages that must not reach the client just now. */
static const char *muted = "";

static bool may_have_unnamed, is_parsing_unnamed, unnamed_failed;

static bool is_parsing_again;
static Quoting sessions_quoting;

static void resume(char *message, size_t length)
{
    StringInfoData sections = {.data = message + HEADER_BYTES, .len = length - HEADER_BYTES};

    muted = "NS";
    session_resume(&sections);
    muted = "";
    input.cursor += length;
    unnamed_failed = false;

    /* Only a message can make PostgreSQL drop the last session's unnamed statement. */
    if (may_have_unnamed) {
        bytes_left = sizeof(CLOSE_UNNAMED);
        input.cursor -= bytes_left;
        memcpy(input.data + input.cursor, CLOSE_UNNAMED, bytes_left);
        muted = "3";
        may_have_unnamed = false;
    }
}

static void finish_parsing_again(void)
{
    if (is_parsing_again)
        quote_by(sessions_quoting);
    is_parsing_again = false;
}

/* Returns false if too little of the next message has arrived. */
static bool begin_message(void)
{
    char *message = input.data + input.cursor;
    size_t available = input.len - input.cursor, length;
    uint32 field;

    if (available < HEADER_BYTES)
        return false;
    memcpy(&field, message + 1, sizeof(field));
    length = 1 + (size_t) Max(pg_ntoh32(field), sizeof(field));
    if (available < (message[0] == MESSAGE_SESSION ? length : Min(length, HEADER_BYTES + 1)))
        return false;

    messages_taken++;
    is_mid_request = true;
    is_parsing_unnamed = false;
    muted = "";
    finish_parsing_again();
    if (message[0] == MESSAGE_SESSION) {
        resume(message, length);
        return true;
    }
    if (message[0] == MESSAGE_PARSE_AGAIN) {
        message[0] = 'P';
        muted = "1N";
        is_parsing_again = true;
        sessions_quoting = quote_by_the_standard();
    } else if (message[0] == 'P' && length > HEADER_BYTES && message[HEADER_BYTES] == '\0') {
        is_parsing_unnamed = unnamed_failed = true;
    }
    may_have_unnamed |= is_parsing_unnamed || muted[0] != '\0';
    bytes_left = length;
    return true;
}

static ssize_t read_socket(char *bytes, size_t room)
{
    if (client_tls != NULL)
        return REAL(SSL_read)(client_tls, bytes, room);
    return REAL(recv)(MyProcPort->sock, bytes, room, 0);
}

static ssize_t hand_over(void *bytes, size_t room)
{
    for (;;) {
        size_t available = input.len - input.cursor;
        ssize_t count = Min(Min(available, bytes_left), room);

        if (count > 0) {
            memcpy(bytes, input.data + input.cursor, count);
            input.cursor += count;
            bytes_left -= count;
            return count;
        }
        if (bytes_left == 0 && begin_message())
            continue;
        if (input.cursor > 0)
            memmove(input.data, input.data + input.cursor, available);
        input.len = available;
        input.cursor = 0;
        enlargeStringInfo(&input, READ_BYTES);
        count = read_socket(input.data + input.len, READ_BYTES);
        if (count <= 0)
            return count;
        input.len += count;
    }
}

ssize_t recv(int socket, void *bytes, size_t room, int flags)
{
    if (stage == SHARED && client_tls == NULL && socket == MyProcPort->sock)
        return hand_over(bytes, room);
    return REAL(recv)(socket, bytes, room, flags);
}

int SSL_read(SSL *tls, void *bytes, int room)
{
    if (client_tls == NULL && MyProcPort != NULL && MyProcPort->ssl_in_use)
        client_tls = tls;
    if (stage == SHARED && tls == client_tls)
        return hand_over(bytes, room);
    return REAL(SSL_read)(tls, bytes, room);
}

SSL *exchange_tls(void)
{
    return client_tls;
}

/* Whether a message has come since the last ReadyForQuery. */
bool exchange_is_mid_request(void)
{
    return is_mid_request;
}

/* Such input does not make the socket readable. */
bool exchange_has_decrypted_input(void)
{
    return client_tls != NULL && REAL(SSL_pending)(client_tls) > 0;
}

/* The count of messages lets the gateway see whether it has sent any that this does not cover. */
static void report_session(void)
{
    const int flags_at = sizeof(uint64) + 1;
    bool may_leave;

    resetStringInfo(&report);
    pq_sendint64(&report, messages_taken);
    pq_sendbyte(&report, POOLING_VERSION);
    pq_sendbyte(&report, 0);
    may_leave = session_report(&report);
    report.data[flags_at] = (may_leave ? FLAG_MAY_LEAVE : 0) | (unnamed_failed ? FLAG_UNNAMED_FAILED : 0) |
                            (session_is_worn() ? FLAG_WORN : 0) | (caches_are_mixed() ? FLAG_MIXED : 0) |
                            (waits_take_contention() ? FLAG_CONTENDED : 0) |
                            (session_holds_locks() ? FLAG_HOLDS_LOCKS : 0);
    if (stage == LOGGING_IN)
        stage = may_leave ? SHARED : NOT_SHARED;
    if (stage == SHARED)
        socket_methods->putmessage(MESSAGE_SESSION, report.data, report.len);
}

/* Clients know their own notifications by their process id, which the gateway has given out and fills in. */
static int put_own_notification(const char *body, size_t length)
{
    char *copy = palloc0(length);
    int status;

    memcpy(copy + sizeof(int32), body + sizeof(int32), length - sizeof(int32));
    status = socket_methods->putmessage('A', copy, length);
    pfree(copy);
    return status;
}

static bool is_from_this_backend(const char *notification)
{
    uint32 pid = pg_hton32(MyProcPid);

    return memcmp(notification, &pid, sizeof(pid)) == 0;
}

static int put_message(char type, const char *body, size_t length)
{
    if (type == 'E')
        finish_parsing_again();
    if (type == '1' && is_parsing_unnamed)
        unnamed_failed = false;
    if (muted[0] != '\0' && strchr(muted, type) != NULL)
        return 0;
    if (type == 'A' && stage == SHARED && is_from_this_backend(body) && !session_knows_backend())
        return put_own_notification(body, length);
    is_mid_request &= type != 'Z';
    if (type == 'Z' && body[0] == 'I' && stage != NOT_SHARED && input.cursor == input.len)
        report_session();
    return socket_methods->putmessage(type, body, length);
}

/* The login's last bytes are the last that are not in frames. */
static int flush(void)
{
    int status = socket_methods->flush();

    if (stage == SHARED)
        frames_begin();
    return status;
}

void exchange_begin(void)
{
    MemoryContext outer = MemoryContextSwitchTo(TopMemoryContext);

    initStringInfo(&input);
    initStringInfo(&report);
    MemoryContextSwitchTo(outer);
    socket_methods = PqCommMethods;
    filtering_methods = *socket_methods;
    filtering_methods.putmessage = put_message;
    filtering_methods.flush = flush;
    PqCommMethods = &filtering_methods;
    stage = LOGGING_IN;
}
