/* PostgreSQL's messages: which may go to the server's log and when, and which end the incarnation. */
#include "shim.h"

#include <poll.h>
#include <sys/socket.h>

#include "postmaster/syslogger.h"

#define FENCE_LOOK_MS 100
/* No process's id has this bit. */
#define MAY_BE_HELD (1 << 30)

static emit_log_hook_type next_log_hook;

/* Whether the last message is a session's, and the log that it can reflect. For the collector it is written in pieces. */
static bool is_of_session;
static XLogRecPtr line_needs;
/* Once this many lines are written, all that this process has handed over are. */
static uint64 last_held;
/* What is logged in its place if the incarnation ends first. */
static char notice[NOTICE_BYTES_MAX];

/* The local copy of the log has only its records' own checksums, and is read only for prepared transactions. */
static bool reads_local_log(const char *function)
{
    return strcmp(function, "XlogReadTwoPhaseData") == 0 || strcmp(function, "WALReadRaiseError") == 0 ||
           strcmp(function, "wal_segment_open") == 0;
}

static void end_if_log_is_damaged(const ErrorData *message)
{
    if (message->elevel >= ERROR && message->funcname && reads_local_log(message->funcname))
        end_incarnation(message->message);
}

static void on_message_while_reading(void *unused pg_attribute_unused())
{
    end_if_log_is_damaged(CopyErrorData());
}

static ErrorContextCallback reading = {.callback = on_message_while_reading};

/* The hook below sees only what is logged. A context sees every error, and an error takes it off the stack. */
void messages_begin_reading_log(void)
{
    for (ErrorContextCallback *it = error_context_stack; it != NULL; it = it->previous)
        if (it == &reading)
            return;
    reading.previous = error_context_stack;
    error_context_stack = &reading;
}

void messages_end_reading_log(void)
{
    if (error_context_stack == &reading)
        error_context_stack = reading.previous;
}

/* The lines of log_statement and log_duration have only what the client has sent. */
static bool is_clients_own(const ErrorData *message)
{
    return message->elevel == LOG && message->filename && strcmp(message->filename, "postgres.c") == 0;
}

static void say_left_out(void)
{
    dprintf(STDERR_FILENO, "%s", notice);
}

/* To wait here would keep the transaction's locks for a round trip, so the supervisor waits. */
static bool hand_over(const char *bytes, size_t length)
{
    struct iovec parts[] = {{&line_needs, sizeof(line_needs)}, {notice, strlen(notice) + 1}, {(char *) bytes, length}};
    union {
        struct cmsghdr header;
        char room[CMSG_SPACE(sizeof(int))];
    } log = {.header = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS}};
    const struct msghdr datagram = {.msg_iov = parts, .msg_iovlen = lengthof(parts), .msg_control = &log, .msg_controllen = sizeof(log)};
    ssize_t sent;

    if (length > LINE_BYTES_MAX || channel->fenced)
        return false;
    memcpy(CMSG_DATA(&log.header), &(int) {STDERR_FILENO}, sizeof(int));
    channel->lines_held++;
    while ((sent = REAL(sendmsg)(LINES_FD, &datagram, MSG_DONTWAIT | MSG_NOSIGNAL)) < 0 && errno == EAGAIN) {
        exit_if_fenced();
        poll(&(struct pollfd) {LINES_FD, POLLOUT, 0}, 1, FENCE_LOOK_MS);
    }
    /* Others may have passed it while it waited for room, but only those that are counted by now. */
    last_held = channel->lines_held;
    if (sent < 0)
        channel->lines_written++;
    return sent >= 0;
}

ssize_t messages_write(const char *bytes, size_t length)
{
    /* Behind this process's own, to keep their order. What is held is lost if the supervisor is killed, so nothing else waits. */
    const bool is_held = is_of_session && (channel->safe_log < line_needs || channel->lines_written < last_held);
    PipeProtoChunk piece;

    /* The collector joins pieces by their process. A held line must not join one that the process is writing itself. */
    if (is_of_session && length > PIPE_HEADER_SIZE && length <= sizeof(piece) && bytes[0] == '\0' && bytes[1] == '\0') {
        bytes = memcpy(&piece, bytes, length);
        piece.proto.pid |= MAY_BE_HELD;
    }
    if (is_held && hand_over(bytes, length))
        return length;
    if (!is_held || gate_admits_line(line_needs))
        return write_to_log(bytes, length);
    say_left_out();
    return length;
}

static void on_message(ErrorData *message)
{
    if (next_log_hook)
        next_log_hook(message);
    is_of_session = false;
    end_if_log_is_damaged(message);
    if (message->elevel >= PANIC || !message->output_to_server)
        return;
    message->output_to_server = disk_admits_message();
    if (!message->output_to_server || !OidIsValid(MyDatabaseId) || channel->read_only || is_clients_own(message))
        return;
    line_needs = gate_mark_line();
    snprintf(notice, sizeof(notice), "tidemark: process %d has a message (%s, from %.64s) that is left out, as it may show a commit that no majority has\n",
             MyProcPid, unpack_sql_state(message->sqlerrcode), message->funcname ?: "?");
    if (!(Log_destination & LOG_DESTINATION_SYSLOG)) {
        is_of_session = true;
    } else if (line_needs != InvalidXLogRecPtr && !gate_admits_line(line_needs)) {
        message->output_to_server = false;
        say_left_out();
    }
}

void messages_init(void)
{
    next_log_hook = emit_log_hook;
    emit_log_hook = on_message;
}
