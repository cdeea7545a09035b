/*
 * A gateway's control connection, on which each side asks what only the other knows.
 *
 * The gateway asks whether a backend that it hears nothing from is waiting for it. A backend asks
 * about a pooled session, on behalf of signals.c. The process that serves the connection never
 * finishes its login, so it is in no database and is no session.
 */
#include "pooling.h"

#include <signal.h>

#include "access/xact.h"
#include "libpq/libpq.h"
#include "postmaster/postmaster.h"
#include "storage/ipc.h"
#include "storage/lwlock.h"
#include "storage/proc.h"
#include "storage/procarray.h"
#include "utils/backend_status.h"
#include "utils/timeout.h"
#include "utils/timestamp.h"
#include "utils/wait_event.h"

/* A gateway speaks every second. */
#define SILENCE_MS_MAX 5000
#define ANSWER_MS_MAX 3000

/* With room for the connections that gateways have given up, and that have not noticed yet. */
#define CONNECTIONS_MAX 128

#define ANSWER_BYTES 12
#define LIST_BYTES_MAX (GATEWAY_SESSIONS_MAX * LISTED_SESSION_BYTES_MAX)

typedef struct {
    /* Of the process that serves it, or NULL. */
    Latch *_Atomic latch;
    /* The numbers of the last question and of the last one that was answered. */
    _Atomic uint32 asked, answered;
    /* It has left a question unanswered, and has said nothing since. The views do not wait for it again. */
    _Atomic bool is_late;
    PooledSession answer;
    int list_bytes;
    char list[LIST_BYTES_MAX];
} Connection;

static struct {
    /* Held by the one backend that is asking. */
    LWLock asking;
    Latch *_Atomic asker;
    /* A session's id in the high half, and a verb. */
    _Atomic uint64 question;
    /* Until then, the views need not wait for any gateway. */
    _Atomic bool has_met_pooled;
    Connection connections[CONNECTIONS_MAX];
    /* By the number of a backend's PGPROC. They tell it from a later one with the same process id. */
    int32 cancel_keys[MAX_BACKENDS];
} *shared;

void control_init(void)
{
    shared = map_zeros(sizeof(*shared));
    LWLockInitialize(&shared->asking, LWTRANCHE_FIRST_USER_DEFINED);
}

void control_note_backend(void)
{
    shared->cancel_keys[number_of_process(MyProc)] = cancel_key();
}

static bool await_answer(Connection *connection, uint32 number)
{
    TimestampTz deadline = TimestampTzPlusMilliseconds(GetCurrentTimestamp(), ANSWER_MS_MAX);

    while (connection->answered != number && connection->latch != NULL && GetCurrentTimestamp() < deadline) {
        WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, 100, PG_WAIT_EXTENSION);
        ResetLatch(MyLatch);
    }
    return connection->answered == number;
}

/* Asks each gateway in turn, until one names a role, and adds up the other field. False if none has answered. */
static bool ask(uint32 id, char verb, PooledSession *found, StringInfo list)
{
    bool is_answered = false;

    *found = (PooledSession) {InvalidOid, 0};
    /* Waiting for the lock itself could not be cancelled. */
    while (!LWLockConditionalAcquire(&shared->asking, LW_EXCLUSIVE)) {
        CHECK_FOR_INTERRUPTS();
        pg_usleep(1000);
    }
    shared->asker = MyLatch;
    shared->question = (uint64) id << 32 | verb;
    for (int i = 0; i < CONNECTIONS_MAX && !OidIsValid(found->role); i++) {
        Connection *connection = &shared->connections[i];
        Latch *latch = connection->latch;
        uint32 number;

        if (latch == NULL || (verb == VERB_LIST && connection->is_late))
            continue;
        number = ++connection->asked;
        SetLatch(latch);
        if (await_answer(connection, number)) {
            is_answered = true;
            found->role = connection->answer.role;
            found->backend += connection->answer.backend;
            if (list != NULL)
                appendBinaryStringInfo(list, connection->list, connection->list_bytes);
        } else {
            connection->is_late = true;
        }
        /* A question that has been given up must not be passed on later, in the next one's words. */
        connection->answered = number;
    }
    LWLockRelease(&shared->asking);
    return is_answered;
}

/* The role is invalid if no gateway has such a session. */
PooledSession control_ask(int32 id, char verb)
{
    PooledSession found;

    ask(id, verb, &found, NULL);
    return found;
}

/* Of all gateways together. Negative if none has answered. */
int control_count(uint32 subject, char verb)
{
    PooledSession sum;

    return ask(subject, verb, &sum, NULL) ? sum.backend : -1;
}

void control_note_pooled(void)
{
    shared->has_met_pooled = true;
}

static int by_id_and_newest_first(const ListCell *first, const ListCell *second)
{
    const ListedSession *a = lfirst(first), *b = lfirst(second);

    return a->id != b->id ? (a->id > b->id) - (a->id < b->id) : timestamp_cmp_internal(b->idle_since, a->idle_since);
}

/* In a gateway's restart, both of its processes list a session that has moved. */
static List *each_once(List *sessions)
{
    List *distinct = NIL;
    ListCell *cell;

    list_sort(sessions, by_id_and_newest_first);
    foreach (cell, sessions) {
        if (distinct == NIL || ((ListedSession *) llast(distinct))->id != ((ListedSession *) lfirst(cell))->id)
            distinct = lappend(distinct, lfirst(cell));
    }
    return distinct;
}

/* The pooled sessions of the gateways that answer. */
List *control_list(void)
{
    StringInfo answers = makeStringInfo();
    List *sessions = NIL;
    PooledSession unused;

    if (shared->has_met_pooled)
        ask(0, VERB_LIST, &unused, answers);
    while (answers->cursor < answers->len) {
        ListedSession *session = palloc(sizeof(ListedSession));

        session->id = pq_getmsgint(answers, 4);
        session->role = pq_getmsgint(answers, 4);
        session->database = pq_getmsgint(answers, 4);
        session->idle_since = GetCurrentTimestamp() - pq_getmsgint64(answers);
        pq_copymsgbytes(answers, (char *) &session->origin, sizeof(Origin));
        session->application = pq_getmsgrawstring(answers);
        sessions = lappend(sessions, session);
    }
    return each_once(sessions);
}

static void send_message(StringInfo message)
{
    pq_endmessage(message);
    if (pq_flush() != 0)
        proc_exit(0);
}

static void pass_question_on(Connection *connection)
{
    static uint32 passed;
    uint32 number = connection->asked;
    uint64 question = shared->question;
    StringInfoData message;

    if (number == passed || number == connection->answered)
        return;
    passed = number;
    pq_beginmessage(&message, CONTROL_SESSION);
    pq_sendint32(&message, number);
    pq_sendint32(&message, question >> 32);
    pq_sendbyte(&message, (uint8) question);
    send_message(&message);
}

static void pass_answer_on(Connection *connection, StringInfo message)
{
    uint32 number = pq_getmsgint(message, 4);

    if (number != connection->asked || number == connection->answered)
        return;
    connection->answer.role = pq_getmsgint(message, 4);
    connection->answer.backend = pq_getmsgint(message, 4);
    connection->list_bytes = message->len - message->cursor;
    pq_copymsgbytes(message, connection->list, connection->list_bytes);
    connection->answered = number;
    SetLatch(shared->asker);
}

static void look_at_backend(StringInfo message, int question)
{
    int32 pid = pq_getmsgint(message, 4), key = pq_getmsgint(message, 4);
    PGPROC *backend = BackendPidGetProc(pid);
    bool is_gone = backend == NULL || shared->cancel_keys[number_of_process(backend)] != key;
    uint32 event = is_gone ? 0 : backend->wait_event_info;
    bool is_waiting = event == WAIT_EVENT_CLIENT_READ || event == WAIT_EVENT_CLIENT_WRITE;
    bool ends_it = !is_gone && (question == CONTROL_END_BACKEND || (question == CONTROL_END_HOLDER && peer_holds_locks(backend)));
    StringInfoData answer;

    if (ends_it)
        kill(pid, SIGTERM);
    pq_beginmessage(&answer, CONTROL_BACKEND);
    pq_sendbyte(&answer, is_gone || (question == CONTROL_END_HOLDER ? ends_it : is_waiting));
    send_message(&answer);
}

static void take_message(Connection *connection)
{
    StringInfoData message;
    int type;

    initStringInfo(&message);
    pq_startmsgread();
    if ((type = pq_getbyte()) == EOF || pq_getmessage(&message, sizeof(uint32) + ANSWER_BYTES + LIST_BYTES_MAX) != 0)
        proc_exit(0);
    connection->is_late = false;
    if (type == CONTROL_SESSION)
        pass_answer_on(connection, &message);
    else
        look_at_backend(&message, type);
    pfree(message.data);
}

static void on_exit_of(int code pg_attribute_unused(), Datum connection)
{
    ((Connection *) DatumGetPointer(connection))->latch = NULL;
}

static Connection *take_place(void)
{
    for (int i = 0; i < CONNECTIONS_MAX; i++) {
        Latch *vacant = NULL;

        if (atomic_compare_exchange_strong(&shared->connections[i].latch, &vacant, MyLatch)) {
            shared->connections[i].is_late = false;
            before_shmem_exit(on_exit_of, PointerGetDatum(&shared->connections[i]));
            return &shared->connections[i];
        }
    }
    ereport(FATAL, errcode(ERRCODE_TOO_MANY_CONNECTIONS), errmsg("a primary serves at most %d gateways", CONNECTIONS_MAX));
}

void control_serve(void)
{
    Connection *connection = take_place();
    TimestampTz heard_at = GetCurrentTimestamp();
    StringInfoData greeting;

    /* The login's snapshot would hold back vacuum, and its timer would end us. */
    CommitTransactionCommand();
    disable_timeout(STATEMENT_TIMEOUT, false);
    /* 18 shows a backend in pg_stat_activity before its login is over. */
    if (IS_18) {
        PGSTAT_BEGIN_WRITE_ACTIVITY(MyBEEntry);
        MyBEEntry->st_procpid = 0;
        PGSTAT_END_WRITE_ACTIVITY(MyBEEntry);
    }
    pq_beginmessage(&greeting, 'Z');
    send_message(&greeting);
    for (int events = 0; !(events & WL_TIMEOUT);) {
        ResetLatch(MyLatch);
        CHECK_FOR_INTERRUPTS();
        pass_question_on(connection);
        if ((events & WL_SOCKET_READABLE) || pq_buffer_has_data() || exchange_has_decrypted_input()) {
            take_message(connection);
            heard_at = GetCurrentTimestamp();
            events = 0;
        } else {
            /* Questions must not put the end off, since each waits for a gateway that has fallen silent. */
            long left_ms = Max(0, SILENCE_MS_MAX - TimestampDifferenceMilliseconds(heard_at, GetCurrentTimestamp()));

            events = WaitLatchOrSocket(MyLatch, WL_LATCH_SET | WL_SOCKET_READABLE | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH,
                                       MyProcPort->sock, left_ms, PG_WAIT_EXTENSION);
        }
    }
    proc_exit(0);
}
