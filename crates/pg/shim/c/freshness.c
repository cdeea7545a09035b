/*
 * On a read replica, makes each request wait for the commits that were acknowledged before it came.
 *
 * PostgreSQL has no hook before it takes a snapshot or reads a catalog. So the wait is where a request's bytes arrive,
 * and raises nothing. If it was in vain, the hooks refuse the request's statements.
 */
#include "replica.h"

#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "executor/executor.h"
#include "libpq/libpq.h"
#include "parser/analyze.h"
#include "storage/pmsignal.h"
#include "storage/proc.h"
#include "storage/procsignal.h"
#include "tcop/utility.h"
#include "utils/guc.h"
#include "utils/inval.h"
#include "utils/snapmgr.h"
#include "utils/wait_event.h"

#define HEADER_BYTES 5
#define MS_IN_NS UINT64CONST(1000000)
#define LOOK_EVERY_NS (100 * MS_IN_NS)

/* A login that can go by the lease waits only so long for roles that are newer. */
#define LOGIN_WAIT_MS 1000

typedef enum { LATEST, AVAILABLE } Choice;

static const struct config_enum_entry CHOICES[] = {{"latest", LATEST, false}, {"available", AVAILABLE, false}, {NULL, 0, false}};

/* How the statements begin that read nothing and need no right. */
static const char *const BLIND[] = {
    "begin", "start ", "commit", "end", "rollback", "abort", "set tidemark.", "set local tidemark.", "reset tidemark.", "show tidemark.",
};

/* The errors that owe nothing to what the database holds. */
static const char *const BLIND_CODES[] = {"08", "25", "40", "53", "57", "22023", "42601"};

static int read_at, max_wait_ms;

/* Of the last request. */
static enum { FRESH, UNTRIED, NO_ROUND, BEHIND, CANCELLED, TIMED_OUT } state;
static bool has_rights;

/* The last transaction that has kept a snapshot, and whether the request that took it lacked commits. */
static LocalTransactionId keeper;
static bool is_kept_stale;

static bool is_admitted;
static const PQcommMethods *plain_methods;
static post_parse_analyze_hook_type next_analysis_hook;
static ExecutorStart_hook_type next_start_hook;
static ProcessUtility_hook_type next_utility_hook;
static object_access_hook_type next_access_hook;

/* Then no withdrawal of a right has been acknowledged that the replay lacks. The leader ends the lease of a process that is gone. */
static bool is_lease_held(void)
{
    return now_ns(CLOCK_BOOTTIME) < channel->rights_until_ns && now_ns(CLOCK_REALTIME) < channel->rights_until_date_ns &&
           !channel->fenced && PostmasterIsAlive();
}

/* 0 if the wait must end. */
static uint64 next_sleep_ns(uint64 deadline_ns)
{
    const uint64 now = now_ns(CLOCK_MONOTONIC);

    exit_if_fenced();
    /* The replay of a database's creation or removal waits until every backend has closed its files. */
    if (ProcSignalBarrierPending)
        ProcessProcSignalBarrier();
    if (now >= deadline_ns || ProcDiePending || QueryCancelPending || conflicts_blame_me())
        return 0;
    return Min(deadline_ns - now, LOOK_EVERY_NS);
}

/* One that has begun may have been told of less than this client has seen acknowledged. */
static uint64 ask_for_round(void)
{
    const uint64 round = channel->rounds_begun + 1;

    raise_to(&channel->rounds_wanted, round);
    ring_doorbell(DOORBELL_FOR_ROUND);
    return round;
}

static bool await_round(uint64 deadline_ns)
{
    const uint64 round = ask_for_round();

    for (uint64 over, sleep_ns; (over = channel->rounds_over) < round; wait_for_change_within(&channel->rounds_over, over, sleep_ns)) {
        if ((sleep_ns = next_sleep_ns(deadline_ns)) == 0)
            return false;
    }
    return true;
}

/* A failover may give up the end of the log that a round has found. What any later round finds is enough too. */
static bool await_replay(uint64 deadline_ns)
{
    XLogRecPtr position = channel->latest;

    for (uint64 asked_ns = now_ns(CLOCK_MONOTONIC), sleep_ns; channel->replayed < position; replay_has_reached(position, sleep_ns)) {
        const XLogRecPtr later = channel->latest;

        if ((sleep_ns = next_sleep_ns(deadline_ns)) == 0)
            return false;
        position = Min(position, later);
        if (now_ns(CLOCK_MONOTONIC) - asked_ns >= LOOK_EVERY_NS) {
            asked_ns = now_ns(CLOCK_MONOTONIC);
            ask_for_round();
        }
    }
    return true;
}

static void await_latest(int wait_ms)
{
    const bool is_timed = StatementTimeout > 0 && StatementTimeout < wait_ms;
    const uint64 began_ns = now_ns(CLOCK_MONOTONIC), deadline_ns = began_ns + (is_timed ? StatementTimeout : wait_ms) * MS_IN_NS;

    pgstat_report_wait_start(PG_WAIT_EXTENSION);
    state = !await_round(deadline_ns) ? NO_ROUND : !await_replay(deadline_ns) ? BEHIND : FRESH;
    pgstat_report_wait_end();
    if (state != FRESH && (QueryCancelPending || is_timed))
        state = QueryCancelPending ? CANCELLED : TIMED_OUT;
}

/* Before the state changes. A request takes its transaction's snapshot before it can be refused, and a savepoint outlasts the refusal. */
static void note_kept_snapshot(void)
{
    if (FirstSnapshotSet && IsolationUsesXactSnapshot() && keeper != local_transaction_of(MyProc)) {
        keeper = local_transaction_of(MyProc);
        is_kept_stale = state != FRESH;
    }
}

static bool may_read(Choice choice)
{
    if (choice == AVAILABLE)
        return state == FRESH || has_rights;
    return state == FRESH && !(is_kept_stale && FirstSnapshotSet && keeper == local_transaction_of(MyProc));
}

/* Also when the setting changes between two statements of one request. */
static void wait_if_needed(int choice, void *unused pg_attribute_unused())
{
    if (state != UNTRIED || may_read(choice))
        return;
    note_kept_snapshot();
    await_latest(max_wait_ms);
}

static bool begins_with_any(const char *text, size_t length, const char *const *starts, size_t count)
{
    for (const char *const *start = starts; start < starts + count; start++) {
        if (length >= strlen(*start) && pg_strncasecmp(text, *start, strlen(*start)) == 0)
            return true;
    }
    return false;
}

/* Whether a whole message needs no wait. It may only err towards waiting. */
static bool is_blind(const char *message, size_t length)
{
    const char *text = message + HEADER_BYTES;

    /* The text ends with a zero, and perhaps a semicolon before that. */
    if (message[0] == 'Q' && length > HEADER_BYTES + 2)
        return begins_with_any(text, length - HEADER_BYTES, BLIND, lengthof(BLIND)) && memchr(text, ';', length - HEADER_BYTES - 2) == NULL;
    return message[0] == 'X';
}

static size_t length_of(const char *header)
{
    uint32 field;

    memcpy(&field, header + 1, sizeof(field));
    return 1 + (size_t) Max(pg_ntoh32(field), sizeof(field));
}

/* The rest of a long message is no new request. */
static bool begins_a_message(const char *bytes, size_t length, bool *is_one_whole)
{
    static char header[HEADER_BYTES];
    static size_t header_bytes, body_left;
    bool begins = false;

    *is_one_whole = header_bytes == 0 && body_left == 0 && length >= HEADER_BYTES && length_of(bytes) == length;
    for (size_t at = 0, taken; at < length; at += taken) {
        if ((taken = Min(body_left, length - at)) > 0) {
            body_left -= taken;
            continue;
        }
        begins |= header_bytes == 0;
        header[header_bytes++] = bytes[at];
        taken = 1;
        if ((header_bytes %= HEADER_BYTES) == 0)
            body_left = length_of(header) - HEADER_BYTES;
    }
    return begins;
}

/* A block that has its locks already would go on with its plans and rights. PostgreSQL does this during a read too, for a catch-up. */
static void heed_catalogs(void)
{
    if (IsTransactionState())
        AcceptInvalidationMessages();
}

/* For the client's bytes, in the clear. */
void freshness_note_input(const char *bytes, size_t length)
{
    bool is_one_whole;

    if (!is_admitted || !begins_a_message(bytes, length, &is_one_whole))
        return;
    /* One that is here already was for an earlier request. */
    QueryCancelPending = false;
    note_kept_snapshot();
    has_rights = is_lease_held();
    state = is_one_whole && is_blind(bytes, length) ? FRESH : UNTRIED;
    wait_if_needed(read_at, NULL);
    indexonly_note_request();
    heed_catalogs();
}

static int refusal_code(void)
{
    if (state == FRESH)
        return ERRCODE_T_R_SERIALIZATION_FAILURE;
    return state == CANCELLED || state == TIMED_OUT ? ERRCODE_QUERY_CANCELED : ERRCODE_CANNOT_CONNECT_NOW;
}

static const char *refusal_text(void)
{
    switch (state) {
    case FRESH:
        return "this transaction has a snapshot that may lack the latest commits, and must begin again";
    case CANCELLED:
        return "canceling statement due to user request";
    case TIMED_OUT:
        return "canceling statement due to statement timeout";
    case NO_ROUND:
        return "this read replica is starting, or cannot tell how far the log is committed";
    default:
        return "this read replica is behind the latest commits";
    }
}

static void refuse(int level)
{
    ereport(level, errcode(refusal_code()), errmsg("%s", refusal_text()),
            refusal_code() != ERRCODE_CANNOT_CONNECT_NOW ? 0
            : has_rights ? errhint("Try again, or SET tidemark.read_at = 'available' to read what it has.")
                         : errdetail("Privileges may have been revoked that it does not know of."));
}

static void require_reading(void)
{
    if (!may_read(read_at))
        refuse(ERROR);
}

/* A session must be able to leave its transaction, and to choose `available`. */
static void require_for(Node *utility)
{
    const char *name = utility != NULL && IsA(utility, VariableSetStmt) ? ((VariableSetStmt *) utility)->name : NULL;

    if (name != NULL && strcmp(name, "role") != 0 && strcmp(name, "session_authorization") != 0)
        return;
    if (utility == NULL || !IsA(utility, TransactionStmt))
        require_reading();
}

static void on_analysis(ParseState *parser, Query *query, JumbleState *jumble)
{
    require_for(query->utilityStmt);
    if (next_analysis_hook)
        next_analysis_hook(parser, query, jumble);
}

static void on_executor_start(QueryDesc *query, int flags)
{
    require_reading();
    rebuilds_check_query(query);
    (next_start_hook ? next_start_hook : standard_ExecutorStart)(query, flags);
}

/* An export in recovery leaves out all running transactions if their subtransactions overflow. Their rows would be marked as aborted. */
static void check_imported_snapshot(void)
{
    if (GetTransactionSnapshot()->suboverflowed)
        ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE), errmsg("a read replica cannot import this snapshot"),
                errdetail("A transaction with many subtransactions was open on the primary."));
}

static void on_utility(PlannedStmt *plan, const char *text, bool read_only_tree, ProcessUtilityContext context,
                       ParamListInfo parameters, QueryEnvironment *environment, DestReceiver *destination,
                       QueryCompletion *completion)
{
    const VariableSetStmt *set = (VariableSetStmt *) plan->utilityStmt;
    const bool is_set = IsA(set, VariableSetStmt), is_import = is_set && set->kind == VAR_SET_MULTI && strcmp(set->name, "TRANSACTION SNAPSHOT") == 0;

    require_for(plan->utilityStmt);
    rebuilds_check_utility(plan->utilityStmt);
    next_utility_hook(plan, text, read_only_tree, context, parameters, environment, destination, completion);
    if (!is_set)
        return;
    if (is_import)
        check_imported_snapshot();
    heed_catalogs();
}

/* A function call of the protocol, as for large objects, meets no other hook. */
static void on_object_access(ObjectAccessType access, Oid class, Oid object, int part, void *argument)
{
    if (access == OAT_FUNCTION_EXECUTE)
        require_reading();
    if (next_access_hook)
        next_access_hook(access, class, object, part, argument);
}

static const char *field_of(const char *fields, char tag)
{
    while (fields[0] != '\0' && fields[0] != tag)
        fields += strlen(fields) + 1;
    return fields + (fields[0] != '\0');
}

/* An error can come before any hook. That a table does not exist is a stale answer too. */
static int put_message(char type, const char *body, size_t length)
{
    char own[256];

    if (type != 'E' || may_read(read_at) || strcmp(field_of(body, 'V'), "ERROR") != 0 ||
        begins_with_any(field_of(body, 'C'), strlen(field_of(body, 'C')), BLIND_CODES, lengthof(BLIND_CODES)))
        return plain_methods->putmessage(type, body, length);
    length = snprintf(own, sizeof(own), "SERROR%cVERROR%cC%s%cM%s%c", 0, 0, unpack_sql_state(refusal_code()), 0, refusal_text(), 0);
    return plain_methods->putmessage(type, own, length + 1);
}

/* Before a login reads its role. */
void freshness_await_roles(void)
{
    if (!channel->replica)
        return;
    await_latest(is_lease_held() ? LOGIN_WAIT_MS : max_wait_ms);
    CHECK_FOR_INTERRUPTS();
    if (state != FRESH && !is_lease_held())
        refuse(FATAL);
    state = FRESH;
    AcceptInvalidationMessages();
    InvalidateCatalogSnapshot();
}

/* After its password. */
void freshness_admit(void)
{
    static PQcommMethods filtering;

    if (!channel->replica)
        return;
    if (pq_buffer_has_data())
        ereport(FATAL, errcode(ERRCODE_PROTOCOL_VIOLATION), errmsg("received a request before the login was complete"));
    is_admitted = true;
    filtering = *(plain_methods = PqCommMethods);
    filtering.putmessage = put_message;
    PqCommMethods = &filtering;
}

void freshness_init(void)
{
    DefineCustomEnumVariable("tidemark.read_at", "Whether a read waits for all commits that were acknowledged before it.", NULL, &read_at,
                             LATEST, CHOICES, PGC_USERSET, 0, NULL, wait_if_needed, NULL);
    DefineCustomIntVariable("tidemark.max_wait", "How long a read waits for them.", NULL, &max_wait_ms, 5000, 0, INT_MAX, PGC_USERSET,
                            GUC_UNIT_MS, NULL, NULL, NULL);
    rebuilds_init();
    next_analysis_hook = post_parse_analyze_hook;
    post_parse_analyze_hook = on_analysis;
    next_start_hook = ExecutorStart_hook;
    ExecutorStart_hook = on_executor_start;
    next_utility_hook = ProcessUtility_hook;
    ProcessUtility_hook = on_utility;
    next_access_hook = object_access_hook;
    object_access_hook = on_object_access;
}
