/*
 * The gateway's own messages, which travel among the client's and which PostgreSQL never sees.
 *
 * PostgreSQL is handed one message at a time. So when it asks for more it has finished with the
 * last, and what it sends is the answer to the one that it was handed.
 */
#include "replica.h"

#include <sys/socket.h>

#include "libpq/libpq.h"
#include "storage/proc.h"
#include "utils/memutils.h"

#define HEADER_BYTES 5
#define READ_BYTES 16384
#define NO_TIMEOUT_YET (-1)

typedef struct ssl_st SSL;
int SSL_read(SSL *tls, void *bytes, int room);
int SSL_pending(const SSL *tls);

static const char CLOSE_UNNAMED[] = {'C', 0, 0, 0, 6, 'S', 0};
static const char PARSE_NOTHING_AND_SYNC[] = {'P', 0, 0, 0, 8, 0, 0, 0, 0, 'S', 0, 0, 0, 4};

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
static char handed_type;
static uint64 messages_taken;
static bool is_mid_request;

/* By the last report, and nothing has been said or taken since but its ReadyForQuery. */
static bool is_free_for_any_session;

/* The types of the messages that must not reach the client just now. */
static const char *muted = "";

static bool is_parsing_unnamed;

/* A session moves in until its client's first message is handed over. Its timeout is out of force till then. */
static bool is_moving_in, has_failed_to_move_in;
static int sessions_timeout_ms;

/* In place of the message that has just been taken, which is longer. */
static void hand_over_own(const char *messages, size_t length, const char *answers)
{
    bytes_left = length;
    input.cursor -= length;
    memcpy(input.data + input.cursor, messages, length);
    muted = answers;
}

static void resume(char *message, size_t length)
{
    StringInfoData sections = {.data = message + HEADER_BYTES, .len = length - HEADER_BYTES};

    /* Until the next is in, the views would describe half of each. */
    tenants_note_move(0);
    tenants_note_request();
    /* One that is here already was for the last session. */
    QueryCancelPending = false;
    HOLD_CANCEL_INTERRUPTS();
    is_moving_in = true;

    muted = "NS";
    session_resume(&sections);
    muted = "";
    parameters_tell();
    input.cursor += length;

    sessions_timeout_ms = StatementTimeout;
    StatementTimeout = NO_TIMEOUT_YET;
    is_parsing_unnamed = unnamed_is_due();
    if (is_parsing_unnamed)
        hand_over_own(PARSE_NOTHING_AND_SYNC, sizeof(PARSE_NOTHING_AND_SYNC), "1NZ");
    else if (unnamed_exists())
        hand_over_own(CLOSE_UNNAMED, sizeof(CLOSE_UNNAMED), "3");
}

static void finish_moving_in(void)
{
    if (!is_moving_in)
        return;
    if (has_failed_to_move_in)
        elog(FATAL, "this session could not be moved to another backend");
    is_moving_in = false;
    if (QueryCancelPending)
        cancels_owe_requests_in_hand();
    RESUME_CANCEL_INTERRUPTS();
    /* Unless a reload has set it meanwhile. */
    if (StatementTimeout == NO_TIMEOUT_YET)
        StatementTimeout = sessions_timeout_ms;
}

static size_t length_of(const char *message)
{
    uint32 field;

    memcpy(&field, message + 1, sizeof(field));
    return 1 + (size_t) Max(pg_ntoh32(field), sizeof(field));
}

static bool ends_request(char type)
{
    return type == 'Q' || type == 'F' || type == 'S';
}

/* Counts those that have been read and not answered, up to the last that runs a statement. */
int exchange_requests_in_hand(bool is_running)
{
    int ended = is_running && ends_request(handed_type), count = is_running;

    for (size_t at = input.cursor; at + HEADER_BYTES <= (size_t) input.len;) {
        char type = input.data[at];

        at += length_of(input.data + at);
        if (type == 'Q' || type == 'F' || type == 'E' || at > (size_t) input.len)
            count = ended + 1;
        ended += ends_request(type);
    }
    return count;
}

/* Whether nothing but a Sync follows in this request. */
bool exchange_is_at_last_message(void)
{
    return ends_request(handed_type) || (input.cursor < input.len && input.data[input.cursor] == 'S');
}

/* Its one section is an offer, or is empty. Nothing follows an empty one on TCP. */
static void hear_of_shortcut(char *message, size_t length)
{
    StringInfoData offer = {.data = message, .len = length, .cursor = 2 * HEADER_BYTES};

    input.cursor += length;
    ExitOnAnyError = true;
    if (offer.cursor < offer.len) {
        shortcut_consider(&offer);
    } else {
        shortcut_take();
        client_tls = NULL;
    }
    ExitOnAnyError = false;
}

/* Returns false if too little of the next message has arrived. */
static bool begin_message(void)
{
    char *message = input.data + input.cursor;
    size_t available = input.len - input.cursor, length;

    cancels_between_messages();
    if (handed_type == 'H' && available == 0)
        cancels_forget();
    is_mid_request |= available > 0;
    if (available < HEADER_BYTES)
        return false;
    length = length_of(message);
    if (available < (message[0] == MESSAGE_SESSION ? length : Min(length, HEADER_BYTES + 1)))
        return false;

    is_free_for_any_session = false;
    if (message[0] == MESSAGE_SESSION && length > HEADER_BYTES && message[HEADER_BYTES] == SECTION_ENVELOPE) {
        batches_begin(message + HEADER_BYTES, length - HEADER_BYTES, &input);
        return true;
    }
    if (message[0] == MESSAGE_SESSION && length > HEADER_BYTES && message[HEADER_BYTES] == SECTION_SHORTCUT) {
        hear_of_shortcut(message, length);
        return true;
    }
    if (message[0] == MESSAGE_SESSION && length > HEADER_BYTES && message[HEADER_BYTES] == SECTION_EARLY) {
        early_begin();
        input.cursor += length;
        is_mid_request = false;
        return true;
    }
    messages_taken++;
    if (message[0] == MESSAGE_CANCELLED) {
        cancels_add_request();
        input.cursor += length;
        return true;
    }
    is_parsing_unnamed = false;
    muted = "";
    readings_expect(false);
    finish_moving_in();
    if (message[0] == MESSAGE_SESSION) {
        resume(message, length);
        return true;
    }
    tenants_note_request();
    deferred_before_message(message[0], message + HEADER_BYTES, Min(available, length) - HEADER_BYTES);
    is_parsing_unnamed = message[0] == 'P' && length > HEADER_BYTES && message[HEADER_BYTES] == '\0';
    readings_expect(message[0] == 'P');
    bytes_left = length;
    handed_type = message[0];
    return true;
}

static ssize_t read_socket(char *bytes, size_t room)
{
    if (client_tls != NULL)
        return REAL(SSL_read)(client_tls, bytes, room);
    return REAL(recv)(shortcut_socket(), bytes, room, 0);
}

static ssize_t hand_over(void *bytes, size_t room)
{
    const SSL *tls = client_tls;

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
        if (batches_go_on(is_free_for_any_session, &input))
            continue;
        /* After a change to the shortcut PostgreSQL must ask again, and then without OpenSSL. */
        if (tls != client_tls)
            return fail(EINTR);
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
    bool is_from_client = MyProcPort != NULL && socket == MyProcPort->sock;
    bool is_handed_over = is_from_client && stage == SHARED && client_tls == NULL;
    ssize_t count = is_handed_over ? hand_over(bytes, room) : REAL(recv)(socket, bytes, room, flags);

    /* TLS reads through here too. */
    if (is_from_client && count > 0) {
        gate_note_request();
        peer_note_work();
        if (!MyProcPort->ssl_in_use)
            freshness_note_input(bytes, count);
    }
    return count;
}

int SSL_read(SSL *tls, void *bytes, int room)
{
    int count;

    if (client_tls == NULL && MyProcPort != NULL && MyProcPort->ssl_in_use)
        client_tls = tls;
    if (stage == SHARED && tls == client_tls)
        return hand_over(bytes, room);
    if ((count = REAL(SSL_read)(tls, bytes, room)) > 0 && tls == client_tls)
        freshness_note_input(bytes, count);
    return count;
}

SSL *exchange_tls(void)
{
    return client_tls;
}

/* Whether a message has begun since the last ReadyForQuery. */
bool exchange_is_mid_request(void)
{
    return is_mid_request;
}

/* Such input does not make the socket readable. */
bool exchange_has_decrypted_input(void)
{
    return client_tls != NULL && REAL(SSL_pending)(client_tls) > 0;
}

static bool has_section(StringInfoData sections, char tag)
{
    while (sections.cursor < sections.len) {
        if (pq_getmsgbyte(&sections) == tag)
            return true;
        pq_getmsgbytes(&sections, pq_getmsgint(&sections, 4));
    }
    return false;
}

/* The count of messages lets the gateway see whether it has sent any that this does not cover. */
static void report_session(void)
{
    const int flags_at = sizeof(uint64) + 1;
    bool may_leave;

    resetStringInfo(&report);
    pq_sendint64(&report, messages_taken);
    pq_sendbyte(&report, REPORT_VERSION);
    pq_sendbyte(&report, 0);
    if (stage == LOGGING_IN)
        add_section(&report, SECTION_POOLING_VERSION, &(uint8) {POOLING_VERSION}, 1);
    if (StatementTimeout > 0 || IdleSessionTimeout > 0) {
        uint32 timeouts[] = {pg_hton32(StatementTimeout), pg_hton32(IdleSessionTimeout)};

        add_section(&report, SECTION_TIMEOUTS, timeouts, sizeof(timeouts));
    }
    may_leave = session_report(&report);
    report.data[flags_at] = (may_leave ? FLAG_MAY_LEAVE : 0) | (session_is_worn() ? FLAG_WORN : 0) |
                            (caches_are_mixed() ? FLAG_MIXED : 0) | (waits_take_contention() ? FLAG_CONTENDED : 0) |
                            (session_holds_locks() ? FLAG_HOLDS_LOCKS : 0);
    /* A batch's next envelope leaves out the settings if they are those that this session came with. */
    is_free_for_any_session = (report.data[flags_at] & ~FLAG_MIXED) == FLAG_MAY_LEAVE &&
                              !has_section((StringInfoData) {.data = report.data, .len = report.len, .cursor = flags_at + 1}, SECTION_SETTINGS);
    if (stage == LOGGING_IN && may_leave)
        limits_leave_to_gateway();
    if (stage == LOGGING_IN)
        stage = may_leave ? SHARED : NOT_SHARED;
    if (stage == SHARED) {
        tenants_note_report(may_leave);
        socket_methods->putmessage(MESSAGE_SESSION, report.data, report.len);
    }
}

static int put_message(char type, const char *body, size_t length)
{
    /* A message of ours has failed. */
    if (type == 'E' && is_moving_in)
        has_failed_to_move_in = true;
    if (type == '1' && is_parsing_unnamed)
        unnamed_note_parsed();
    if (type == '1')
        readings_note_prepared();
    if (muted[0] != '\0' && strchr(muted, type) != NULL)
        return 0;
    is_mid_request &= type != 'Z';
    is_free_for_any_session = false;
    cancels_note_reply(type);
    early_note_message(type);
    if (type == 'Z' && input.cursor == input.len)
        cancels_forget();
    if (type == 'Z' && body[0] == 'I' && stage != NOT_SHARED && input.cursor == input.len)
        report_session();
    return socket_methods->putmessage(type, body, length);
}

/* The login's last bytes are the last that are not in frames. */
static int flush(void)
{
    int status = socket_methods->flush();

    if (status == 0)
        early_note_flush();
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
