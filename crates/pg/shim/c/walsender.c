/* A replication connection: it may only stream from a logical slot, and sends many changes with one call. */
#include "stream.h"

#include "access/xlog.h"
#include "libpq/auth.h"
#include "libpq/libpq.h"
#include "nodes/replnodes.h"
#include "replication/walsender.h"
#include "replication/walsender_private.h"
#include "tcop/tcopprot.h"
#include "utils/memutils.h"

#define GATHERED_BYTES_MAX (32 << 10)

#define FORGET_POSITION "After a restore or in a branch, the consumer must forget its position: drop its subscription, or delete its offsets."

static const char WHY_INVALID[] = "A restore invalidates every slot. So does falling behind by max_slot_wal_keep_size or tidemark.max_slot_xid_age. "
                                  "Drop the slot, make it again, and copy the tables anew. " FORGET_POSITION;

/* For PostgreSQL's messages or details that begin so. */
static const struct {
    const char *text, *hint;
} HINTS[] = {
    {"This slot has been invalidated", WHY_INVALID},
    {"This slot has never previously reserved WAL", WHY_INVALID},
    {"This replication slot has been invalidated", WHY_INVALID},
    {"no pg_hba.conf entry for replication connection", "Tidemark has only logical replication. Connect with replication=database."},
};

static ClientAuthentication_hook_type next_login_hook;
static emit_log_hook_type next_log_hook;

static const PQcommMethods *socket_methods;
static PQcommMethods gathering_methods;

/* Changes that wait in PostgreSQL's buffer, though the socket might take them. */
static size_t gathered_bytes;
/* Since PostgreSQL last wanted to send. */
static bool has_new_change;
static XLogRecPtr decoded_at_last_flush;

/* What it sends then is made from committed log alone. An error may show anything. */
bool walsender_is_streaming(void)
{
    return MyWalSnd != NULL && (MyWalSnd->state == WALSNDSTATE_CATCHUP || MyWalSnd->state == WALSNDSTATE_STREAMING) && decoding_has_slot() &&
           CurrentMemoryContext != ErrorContext;
}

/* PostgreSQL keeps the command to itself, so it is parsed again. */
static XLogRecPtr requested_start(void)
{
#if IS_18
    Node *replication_parse_result;
    yyscan_t scanner;

    replication_scanner_init(debug_query_string, &scanner);
    replication_yyparse(&replication_parse_result, scanner);
    replication_scanner_finish(scanner);
#endif
    return castNode(StartReplicationCmd, replication_parse_result)->startpoint;
}

/*
 * PostgreSQL passes over all commits before the position that a consumer asks for, and a position does not say which history it is of.
 * So where this log has branched off another, only one that the slot may have given, or that this primary has told, is taken.
 */
static void admit_start(void)
{
    const XLogRecPtr start = requested_start(), end = GetXLogInsertRecPtr();
    const XLogRecPtr streamed = channel->epoch == 0 ? end : Min(end, slots_streamed_through());
    const XLogRecPtr last = Max(streamed, data_of_slot(MyReplicationSlot).confirmed_flush);

    if (start > last && !slots_was_told(start))
        ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
                errmsg("replication slot \"%s\" has not given the position %X/%X", NameStr(MyReplicationSlot->data.name), LSN_FORMAT_ARGS(start)),
                errdetail("It has given none beyond %X/%X. That position may be of another history, and to start there would skip commits.",
                          LSN_FORMAT_ARGS(last)),
                errhint(FORGET_POSITION " To skip commits on purpose, call pg_replication_slot_advance first."));
    if (channel->epoch != 0)
        slots_note_stream();
    /* Nothing of a stream waits at the gate, but its start may have changed the slot, also by turning two phases on. */
    gate_await_log();
}

/* No hook sees a replication command. Each of these is refused at its first message, before any file has been read. */
static int put_message(char type, const char *body, size_t length)
{
    if ((type == 'W' && !decoding_has_slot()) || (type == 'T' && MyWalSnd != NULL && MyWalSnd->state == WALSNDSTATE_BACKUP))
        ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED), errmsg("Tidemark does not support physical replication or base backups"),
                errdetail("The primary's files hold no data. Use a logical slot, or \"tidemark backup\"."));
    if (type == 'W') {
        admit_start();
        decoding_begin();
    }
    gathered_bytes = 0;
    return socket_methods->putmessage(type, body, length);
}

static void put_without_blocking(char type, const char *body, size_t length)
{
    const size_t before = gathered_bytes;

    has_new_change = type == 'd' && body[0] == 'w' && (before > 0 || !socket_methods->is_send_pending());
    /* This calls put_message. */
    socket_methods->putmessage_noblock(type, body, length);
    gathered_bytes = has_new_change ? before + length : 0;
}

/* It asks after each change and each record, and once more before it sleeps. Only then has it got no further since the last time. */
static int flush_if_writable(void)
{
    const bool is_under_way = has_new_change || (MyWalSnd != NULL && MyWalSnd->sentPtr != decoded_at_last_flush);

    has_new_change = false;
    decoded_at_last_flush = MyWalSnd != NULL ? MyWalSnd->sentPtr : InvalidXLogRecPtr;
    if (is_under_way && gathered_bytes > 0 && gathered_bytes < GATHERED_BYTES_MAX)
        return 0;
    gathered_bytes = 0;
    return socket_methods->flush_if_writable();
}

static bool is_send_pending(void)
{
    return gathered_bytes == 0 && socket_methods->is_send_pending();
}

/* A failure marks the connection as lost, which the next look for interrupts finds. */
void walsender_send_gathered(void)
{
    if (gathered_bytes == 0)
        return;
    gathered_bytes = 0;
    socket_methods->flush_if_writable();
}

static void on_login(Port *port, int status)
{
    if (next_login_hook)
        next_login_hook(port, status);
    if (!am_walsender)
        return;
    gathering_methods = *(socket_methods = PqCommMethods);
    gathering_methods.putmessage = put_message;
    gathering_methods.putmessage_noblock = put_without_blocking;
    gathering_methods.flush_if_writable = flush_if_writable;
    gathering_methods.is_send_pending = is_send_pending;
    PqCommMethods = &gathering_methods;
}

static bool begins_with(const char *text, const char *start)
{
    return text != NULL && strncmp(text, start, strlen(start)) == 0;
}

static void add_hint(ErrorData *message)
{
    for (size_t i = 0; i < lengthof(HINTS); i++)
        if (begins_with(message->message_id, HINTS[i].text) || begins_with(message->detail, HINTS[i].text))
            message->hint = pstrdup(HINTS[i].hint);
    if (max_wal_senders == 0 && begins_with(message->message_id, "number of requested standby connections"))
        message->hint = pstrdup(HOW_TO_STREAM);
}

static void on_message(ErrorData *message)
{
    if (message->elevel >= ERROR && message->hint == NULL)
        add_hint(message);
    if (next_log_hook)
        next_log_hook(message);
}

void walsender_init(void)
{
    next_login_hook = ClientAuthentication_hook;
    ClientAuthentication_hook = on_login;
    next_log_hook = emit_log_hook;
    emit_log_hook = on_message;
}
