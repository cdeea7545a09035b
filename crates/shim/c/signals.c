/*
 * pg_cancel_backend and pg_terminate_backend, for the process id that a pooled session was told.
 *
 * Only its gateway knows whether there is such a session and where. The gateway keeps the backend
 * from every other session before it lets a signal go there.
 *
 * The views show backends' ids. One that has gone on to another session since it was shown is not signalled.
 */
#include "pooling.h"

#include "catalog/pg_authid.h"
#include "postmaster/postmaster.h"
#include "storage/proc.h"
#include "storage/procarray.h"
#include "utils/acl.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/timestamp.h"

/* A session that has been in its backend for so long is taken to be the one that is meant. */
#define SETTLED_AFTER_MS 10000
#define READERS 1021

static struct {
    /* By the number of a backend's PGPROC: when the last session moved in. */
    struct {
        _Atomic int pid;
        _Atomic TimestampTz at;
    } moves[MAX_BACKENDS];
    /* By a hash of a role: when it last read process ids. */
    _Atomic TimestampTz read_at[READERS];
} *shared;

static LocalTransactionId read_in;

void signals_note_move(void)
{
    shared->moves[MyProc->pgprocno].at = GetCurrentTimestamp();
    shared->moves[MyProc->pgprocno].pid = MyProcPid;
}

void signals_note_function(Oid function)
{
    switch (function) {
    case F_PG_BACKEND_PID:
        /* The session stays here now, and goes by this id. */
        shared->moves[MyProc->pgprocno].pid = 0;
        break;
    case F_PG_STAT_GET_ACTIVITY:
    case F_PG_STAT_GET_BACKEND_PID:
    case F_PG_STAT_GET_PROGRESS_INFO:
    case F_PG_LOCK_STATUS:
    case F_PG_BLOCKING_PIDS:
    case F_PG_SAFE_SNAPSHOT_BLOCKING_PIDS:
        shared->read_at[GetSessionUserId() % READERS] = GetCurrentTimestamp();
        read_in = MyProc->lxid;
    }
}

/* By PostgreSQL's rules for a backend of that role. */
static void check_right(Oid role, const char *verb)
{
    if (superuser_arg(role) && !superuser())
        ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE), errmsg("only a superuser may %s a superuser's session", verb));
    if (!has_privs_of_role(GetUserId(), role) && !has_privs_of_role(GetUserId(), ROLE_PG_SIGNAL_BACKEND))
        ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
                errmsg("only members of its role or of pg_signal_backend may %s a session", verb));
}

/* False if there is no such session. */
static bool may_signal(int32 id, const char *verb)
{
    Oid role = id >= POOLED_ID_MIN ? control_ask(id, VERB_FIND).role : InvalidOid;

    if (OidIsValid(role))
        check_right(role, verb);
    return OidIsValid(role);
}

/* A transaction that reads ids and signals them means the backends. So does whoever throws a user out. */
static bool has_changed_hands(int32 pid, const char *verb)
{
    PGPROC *backend = BackendPidGetProc(pid);
    TimestampTz read_at = shared->read_at[GetSessionUserId() % READERS], moved_at;

    if (backend == NULL || shared->moves[backend->pgprocno].pid != pid || read_at == 0 || read_in == MyProc->lxid)
        return false;
    moved_at = shared->moves[backend->pgprocno].at;
    if (moved_at < read_at || TimestampDifferenceExceeds(moved_at, GetCurrentTimestamp(), SETTLED_AFTER_MS) ||
        !passwords_still_admit(backend->pgprocno))
        return false;
    check_right(backend->roleId, verb);
    ereport(WARNING, errmsg("process %d has gone on to another session, and was not signalled", pid),
            errhint("Look the id up and signal it in one statement."));
    return true;
}

static Datum cancel(PG_FUNCTION_ARGS)
{
    int32 id = PG_GETARG_INT32(0);

    if (may_signal(id, "cancel") && OidIsValid(control_ask(id, VERB_CANCEL).role))
        PG_RETURN_BOOL(true);
    return has_changed_hands(id, "cancel") ? BoolGetDatum(false) : pg_cancel_backend(fcinfo);
}

static Datum terminate(PG_FUNCTION_ARGS)
{
    int32 id = PG_GETARG_INT32(0);
    PooledSession session;

    if (has_changed_hands(id, "terminate"))
        PG_RETURN_BOOL(false);
    if (PG_GETARG_INT64(1) < 0 || !may_signal(id, "terminate") ||
        !OidIsValid((session = control_ask(id, VERB_TERMINATE)).role))
        return pg_terminate_backend(fcinfo);
    if (BackendPidGetProc(session.backend) == NULL)
        PG_RETURN_BOOL(true);
    return DirectFunctionCall2(pg_terminate_backend, Int32GetDatum(session.backend), PG_GETARG_DATUM(1));
}

void signals_init(void)
{
    shared = map_zeros(sizeof(*shared));
    replace_builtin(F_PG_CANCEL_BACKEND, cancel);
    replace_builtin(F_PG_TERMINATE_BACKEND, terminate);
}
