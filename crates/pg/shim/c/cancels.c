/*
 * Finds the statement for a cancel that came before it had begun. PostgreSQL would throw such a cancel away.
 *
 * Of the requests that were sent before the cancel, it is for the first that does any work. A driver may send BEGIN,
 * SET or set_config as a request of its own, with the user's statement right behind it. If the first failed, the second
 * would still run: outside its transaction, or as another role. Only running a request shows which kind it is. So any
 * but the last runs, and takes the cancel before its work can count, or once it has run long.
 */
#include "pooling.h"

#include <signal.h>

#include "access/xact.h"
#include "catalog/pg_proc.h"
#include "executor/executor.h"
#include "storage/proc.h"
#include "tcop/tcopprot.h"
#include "utils/lsyscache.h"
#include "utils/timeout.h"
#include "utils/timestamp.h"

#define LONG_MS 1000

static ExecutorStart_hook_type next_start_hook;
static TimeoutId long_run;

/* How many requests the cancel that is owed may be for, this one included. */
static volatile sig_atomic_t requests_left;

/* A signal has been put off, and its requests are not counted yet. */
static volatile sig_atomic_t is_put_off;

static volatile sig_atomic_t is_at_first_statement;

/* This request has begun a statement that can take the cancel. */
static volatile sig_atomic_t is_at_work;

/* This request has changed a setting, on which the next may rely. */
static bool has_set_stage;

/* It has done what no rollback undoes, so an error afterwards would be a lie. */
static bool has_lasting_effect;

/* Since a BEGIN. A failure there lets nothing out, as the requests behind it fail too. */
static bool is_in_block;

/* The statement that ends this block begins the next. */
static bool is_chaining;

/* Analysis and planning wait for locks before any statement has begun. */
static void on_long_run(void)
{
    if (requests_left > 0 && (is_at_work || MyProc->waitLock != NULL)) {
        requests_left = 0;
        raise(SIGINT);
    }
}

static void start_clock(void)
{
    enable_timeout_every(long_run, TimestampTzPlusMilliseconds(GetCurrentTimestamp(), LONG_MS), LONG_MS);
}

static bool is_opening_block(void)
{
    const char *text = debug_query_string;

    if (text == NULL || !is_at_first_statement)
        return false;
    text += strspn(text, " \t\r\n");
    return pg_strncasecmp(text, "BEGIN", 5) == 0 || pg_strncasecmp(text, "START", 5) == 0;
}

/* BEGIN may have to read the catalogs before any hook sees it, and here that can take long. */
static void on_signal(int number)
{
    if (is_opening_block())
        is_put_off = true;
    else
        StatementCancelHandler(number);
}

void cancels_owe_requests_in_hand(void)
{
    requests_left = Max(exchange_requests_in_hand(false), 1);
    start_clock();
}

/* Comes before more is read, since that may have been sent after the cancel. */
static void count_requests(bool is_running)
{
    if (is_put_off) {
        is_put_off = false;
        requests_left = exchange_requests_in_hand(is_running);
    }
}

void cancels_add_request(void)
{
    requests_left++;
}

void cancels_between_messages(void)
{
    count_requests(false);
    /* COPY reads messages in the middle of a query. */
    is_at_first_statement = debug_query_string == NULL;
    if (requests_left > 0 && !get_timeout_active(long_run))
        start_clock();
}

static void end_request(void)
{
    if (get_timeout_active(long_run))
        disable_timeout(long_run, false);
    is_at_work = has_set_stage = has_lasting_effect = false;
    requests_left = Max(requests_left - 1, 0);
}

static void take_cancel(void)
{
    requests_left = 0;
    QueryCancelPending = InterruptPending = true;
    CHECK_FOR_INTERRUPTS();
}

static void take_cancel_after_work(void)
{
    /* So PostgreSQL marks a command that no rollback undoes. */
    has_lasting_effect |= is_at_work && (MyXactFlags & XACT_FLAGS_NEEDIMMEDIATECOMMIT);
    if (requests_left > 0 && is_at_work && !has_lasting_effect && !has_set_stage)
        take_cancel();
}

static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    is_in_block = is_chaining;
    if (event == XACT_EVENT_PRE_COMMIT)
        take_cancel_after_work();
}

void cancels_note_setting(void)
{
    has_set_stage = true;
}

static void note_lasting_effect(void)
{
    /* Not while a session moves in. */
    has_lasting_effect |= QueryCancelHoldoffCount == 0;
}

void cancels_note_function(Oid function)
{
    /* How the names begin of PostgreSQL's volatile functions whose effect no rollback undoes. */
    static const char *const LASTING[] = {
        "lo_export", "pg_advisory_lock", "pg_advisory_unlock", "pg_backup_", "pg_cancel_backend", "pg_copy_", "pg_create_", "pg_drop_",
        "pg_log_", "pg_logical_slot_get_", "pg_promote", "pg_reload_conf", "pg_replication_origin_advance",
        "pg_replication_origin_session_reset", "pg_replication_origin_session_setup", "pg_replication_origin_xact_",
        "pg_replication_slot_advance", "pg_rotate_", "pg_stat_reset", "pg_switch_wal", "pg_sync_", "pg_terminate_backend",
        "pg_try_advisory_lock", "pg_wal_replay_", "setseed", "setval",
    };
    const char *name;

    if (requests_left == 0 || function >= FirstNormalObjectId || func_volatile(function) != PROVOLATILE_VOLATILE)
        return;
    name = get_func_name(function);
    for (size_t i = 0; i < lengthof(LASTING); i++)
        if (strncmp(name, LASTING[i], strlen(LASTING[i])) == 0)
            note_lasting_effect();
}

void cancels_note_reply(char type)
{
    is_chaining &= type != 'C' && type != 'E';
    if (type == 'C' || type == 'Z')
        is_at_first_statement = type == 'Z';
    if ((type == 'C' || type == 's') && is_in_block)
        take_cancel_after_work();
    /* The block is open, so the rest of this query may fail. If there is no more, PostgreSQL forgets this. */
    if (type == 'C' && is_put_off)
        QueryCancelPending = InterruptPending = true;
    /* The statement that the cancel was for has ended. */
    if (type == 'E' && (is_at_work || is_put_off))
        requests_left = is_put_off = 0;
    if (type == 'Z')
        end_request();
}

/* All that the client has sent is answered. Not every request ends with a ReadyForQuery, so the count may not say so. */
void cancels_forget(void)
{
    requests_left = is_put_off = 0;
    end_request();
}

static void before_statement(void)
{
    if (QueryCancelHoldoffCount > 0)
        return;
    count_requests(true);
    if (requests_left > 1 && !is_at_work) {
        start_clock();
        is_at_work = true;
    }
    if (requests_left == 1)
        take_cancel();
}

static bool runs_other_statements(Node *statement)
{
    return IsA(statement, DoStmt) || IsA(statement, CallStmt) || IsA(statement, ExecuteStmt) || IsA(statement, ExplainStmt);
}

/* PostgreSQL runs those that cannot be undone, such as DROP DATABASE, only first and outside a block. PREPARE is the exception. */
static void before_command(Node *statement)
{
    const bool may_last = !is_at_work && !IsTransactionBlock() && !runs_other_statements(statement);

    before_statement();
    if (may_last && exchange_is_at_last_message())
        take_cancel_after_work();
    if (IsA(statement, PrepareStmt) || IsA(statement, LoadStmt))
        note_lasting_effect();
}

/* What only sets the stage never takes the cancel. Its statement may still be on the way. */
void cancels_before_utility(Node *statement)
{
    if (IsA(statement, TransactionStmt)) {
        const TransactionStmtKind kind = castNode(TransactionStmt, statement)->kind;

        /* What has only read may be a driver's own. */
        is_at_work &= TransactionIdIsValid(GetTopTransactionIdIfAny());
        /* A write that came before a BEGIN fails once the block is open, so that the requests behind it fail too. */
        if (kind == TRANS_STMT_BEGIN || kind == TRANS_STMT_START)
            is_in_block = true;
        else
            take_cancel_after_work();
        is_chaining = castNode(TransactionStmt, statement)->chain;
    } else if (IsA(statement, VariableSetStmt)) {
        cancels_note_setting();
    } else if (IsA(statement, DiscardStmt) || IsA(statement, DeallocateStmt)) {
        note_lasting_effect();
    } else {
        before_command(statement);
    }
}

static void on_executor_start(QueryDesc *query, int flags)
{
    before_statement();
    (next_start_hook ? next_start_hook : standard_ExecutorStart)(query, flags);
}

void cancels_begin(void)
{
    long_run = RegisterTimeout(USER_TIMEOUT, on_long_run);
    pqsignal(SIGINT, on_signal);
    RegisterXactCallback(on_transaction_event, NULL);
    next_start_hook = ExecutorStart_hook;
    ExecutorStart_hook = on_executor_start;
}
