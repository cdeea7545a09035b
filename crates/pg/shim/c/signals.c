/*
 * pg_cancel_backend and pg_terminate_backend, which are meant for a session and not for a process.
 *
 * Only its gateway knows whether there is such a session and where. The gateway keeps the backend
 * from every other session before it lets a signal go there.
 *
 * The process id of a shared backend names no session, so it reaches none. views.c does not show it for one.
 */
#include "pooling.h"

#include "catalog/pg_authid.h"
#include "storage/proc.h"
#include "storage/procarray.h"
#include "utils/acl.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"

#define HANDED_ON_WITHIN_MS 2000
/* For a user who is being thrown out, and may have many backends in a gateway that is stuck. */
#define HURRIED_WITHIN_MS 100

#define ARRIVAL_TRIES_MAX 300
#define ARRIVAL_LOOK_EVERY_US 10000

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

/* A session that is on its way to its gateway's new process is found, but takes no signal until it is there. */
static PooledSession signal_session(int32 id, char verb, const char *word)
{
    PooledSession session = {InvalidOid, 0};

    for (int tries = 0; tries < ARRIVAL_TRIES_MAX && may_signal(id, word); tries++) {
        session = control_ask(id, verb);
        if (OidIsValid(session.role))
            break;
        CHECK_FOR_INTERRUPTS();
        pg_usleep(ARRIVAL_LOOK_EVERY_US);
    }
    return session;
}

static bool is_known_by_pid(const Tenancy *it)
{
    return it->goes_by_pid || it->stays || it->pid == MyProcPid;
}

/* No gateway need be asked where the caller is, or a session that stays. */
static int32 pid_if_certain(int32 id)
{
    Tenancy it;

    return id >= POOLED_ID_MIN && tenants_find_latest(id, &it) && (it.stays || it.pid == MyProcPid) ? it.pid : id;
}

/* A user who could not log in again must be thrown out, also if the gateway does not answer. Then the backend is meant. */
static bool is_shared(const Tenancy *it)
{
    return !is_known_by_pid(it) &&
           (it->id == 0 || passwords_still_admit(it->backend) || OidIsValid(control_ask(it->id, VERB_FIND).role));
}

static Oid role_in(const Tenancy *it)
{
    return GetPGProcByNumber(it->backend)->roleId;
}

static Datum refuse(const Tenancy *it)
{
    ereport(WARNING, errmsg("process %d is shared among sessions, and was not signalled", it->pid),
            it->id == 0 ? 0 : errhint("The last session in it has the id %d.", it->id));
    PG_RETURN_BOOL(false);
}

/* Whether no session will come to this vacant backend. One that is in no pool is being handed on, unless its gateway is stuck. */
static bool release(const Tenancy *it)
{
    const int within_ms = passwords_still_admit(it->backend) ? HANDED_ON_WITHIN_MS : HURRIED_WITHIN_MS;

    if (control_count(it->pid, VERB_RELEASE) > 0)
        return true;
    for (int waited_ms = 0; waited_ms < within_ms && !tenants_has_changed(it); waited_ms++) {
        CHECK_FOR_INTERRUPTS();
        pg_usleep(1000);
    }
    return !tenants_has_changed(it) || BackendPidGetProc(it->pid) == NULL;
}

/* It may have ended by itself, since its gateway has given it up. */
static bool end_backend(int32 pid, Datum timeout)
{
    return BackendPidGetProc(pid) == NULL ||
           DatumGetBool(DirectFunctionCall2(pg_terminate_backend, Int32GetDatum(pid), timeout)) || BackendPidGetProc(pid) == NULL;
}

static bool cancel_session(int32 id)
{
    return OidIsValid(signal_session(id, VERB_CANCEL, "cancel").role);
}

static Datum cancel(PG_FUNCTION_ARGS)
{
    int32 id = pid_if_certain(PG_GETARG_INT32(0));
    Tenancy it;

    if (id >= POOLED_ID_MIN) {
        if (cancel_session(id))
            PG_RETURN_BOOL(true);
        /* Its statement may have outlived it. */
        if (tenants_find_latest(id, &it) && !it.is_vacant)
            id = it.pid;
    } else if (tenants_find(id, &it)) {
        if (is_shared(&it)) {
            check_right(role_in(&it), "cancel");
            return refuse(&it);
        }
        /* Between transactions, the request may be waiting in the gateway. */
        if (local_transaction_of(GetPGProcByNumber(it.backend)) == InvalidLocalTransactionId && cancel_session(it.id))
            PG_RETURN_BOOL(true);
    }
    return DirectFunctionCall1(pg_cancel_backend, Int32GetDatum(id));
}

/* Ends the session, and the backends that it has left its id in, so that it is in no view afterwards. */
static Datum terminate_session(PG_FUNCTION_ARGS)
{
    int32 id = PG_GETARG_INT32(0);
    Datum timeout = PG_GETARG_DATUM(1);
    PooledSession session = signal_session(id, VERB_TERMINATE, "terminate");
    bool is_found = OidIsValid(session.role), has_ended = session.backend == 0 || end_backend(session.backend, timeout);
    Tenancy it;

    for (int i = 0; i < MaxBackends; i++) {
        if (!tenants_read(i, &it) || it.id != id)
            continue;
        check_right(role_in(&it), "terminate");
        is_found = true;
        /* The others who could not log in again may have no other backend. It goes with the last of them. */
        if (it.is_vacant && OidIsValid(session.role) && !passwords_still_admit(it.backend))
            continue;
        if (it.pid == session.backend || !it.is_vacant || release(&it)) {
            has_ended &= it.pid == session.backend || end_backend(it.pid, timeout);
            if (it.is_vacant)
                tenants_forget(&it);
        }
    }
    return is_found ? BoolGetDatum(has_ended) : pg_terminate_backend(fcinfo);
}

static Datum terminate(PG_FUNCTION_ARGS)
{
    /* Another's gateway is always told. It may not notice the backend's end, and would go on listing the session. */
    int32 id = PG_GETARG_INT32(0) == tenants_own_id() ? MyProcPid : PG_GETARG_INT32(0);
    Tenancy it;

    if (PG_GETARG_INT64(1) < 0)
        return pg_terminate_backend(fcinfo);
    if (id >= POOLED_ID_MIN)
        return terminate_session(fcinfo);
    if (!tenants_find(id, &it) || is_known_by_pid(&it))
        return DirectFunctionCall2(pg_terminate_backend, Int32GetDatum(id), PG_GETARG_DATUM(1));
    check_right(role_in(&it), "terminate");
    if (it.is_vacant && release(&it))
        PG_RETURN_BOOL(end_backend(id, PG_GETARG_DATUM(1)));
    return tenants_find(id, &it) && is_shared(&it) ? refuse(&it) : pg_terminate_backend(fcinfo);
}

void signals_init(void)
{
    replace_builtin(F_PG_CANCEL_BACKEND, cancel);
    replace_builtin(F_PG_TERMINATE_BACKEND, terminate);
}
