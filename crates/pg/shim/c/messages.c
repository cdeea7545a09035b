/* PostgreSQL's messages: which may go to the server's log and when, and which end the incarnation. */
#include "shim.h"

static emit_log_hook_type next_log_hook;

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
static bool may_show_commits(const ErrorData *message)
{
    bool is_clients_own = message->elevel == LOG && message->filename && strcmp(message->filename, "postgres.c") == 0;

    return OidIsValid(MyDatabaseId) && !channel->read_only && !is_clients_own;
}

static void on_message(ErrorData *message)
{
    if (next_log_hook)
        next_log_hook(message);
    end_if_log_is_damaged(message);
    if (message->elevel >= PANIC || !message->output_to_server)
        return;
    if (!disk_admits_message()) {
        message->output_to_server = false;
    } else if (may_show_commits(message) && !gate_admits_message()) {
        message->output_to_server = false;
        dprintf(STDERR_FILENO, "tidemark: process %d has a message (%s, from %s) that is left out, as it may show a commit that no majority has\n",
                MyProcPid, unpack_sql_state(message->sqlerrcode), message->funcname ?: "?");
    }
}

void messages_init(void)
{
    next_log_hook = emit_log_hook;
    emit_log_hook = on_message;
}
