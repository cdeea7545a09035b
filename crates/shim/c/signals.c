/*
 * pg_cancel_backend and pg_terminate_backend, for the process id that a pooled session was told.
 *
 * Only its gateway knows whether there is such a session and where. The gateway keeps the backend
 * from every other session before it lets a signal go there.
 */
#include "pooling.h"

#include <sys/mman.h>

#include "catalog/pg_authid.h"
#include "storage/procarray.h"
#include "utils/acl.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/fmgrtab.h"

/* By PostgreSQL's rules for a backend of that role. False if there is no such session. */
static bool may_signal(int32 id, const char *verb)
{
    Oid role = id >= POOLED_ID_MIN ? control_ask(id, VERB_FIND).role : InvalidOid;

    if (!OidIsValid(role))
        return false;
    if (superuser_arg(role) && !superuser())
        ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE), errmsg("only a superuser may %s a superuser's session", verb));
    if (!has_privs_of_role(GetUserId(), role) && !has_privs_of_role(GetUserId(), ROLE_PG_SIGNAL_BACKEND))
        ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
                errmsg("only members of its role or of pg_signal_backend may %s a session", verb));
    return true;
}

static Datum cancel(PG_FUNCTION_ARGS)
{
    int32 id = PG_GETARG_INT32(0);

    if (may_signal(id, "cancel") && OidIsValid(control_ask(id, VERB_CANCEL).role))
        PG_RETURN_BOOL(true);
    return pg_cancel_backend(fcinfo);
}

static Datum terminate(PG_FUNCTION_ARGS)
{
    int32 id = PG_GETARG_INT32(0);
    PooledSession session;

    if (PG_GETARG_INT64(1) < 0 || !may_signal(id, "terminate") ||
        !OidIsValid((session = control_ask(id, VERB_TERMINATE)).role))
        return pg_terminate_backend(fcinfo);
    if (BackendPidGetProc(session.backend) == NULL)
        PG_RETURN_BOOL(true);
    return DirectFunctionCall2(pg_terminate_backend, Int32GetDatum(session.backend), PG_GETARG_DATUM(1));
}

/* No hook stands between a query and a built-in function, and the table of them is read-only. */
static void replace_builtin(Oid function, PGFunction replacement)
{
    PGFunction *entry = (PGFunction *) &fmgr_builtins[fmgr_builtin_oid_index[function]].func;
    void *page = (void *) TYPEALIGN_DOWN(getpagesize(), entry);

    if (mprotect(page, getpagesize(), PROT_READ | PROT_WRITE) != 0) {
        elog(LOG, "pooled sessions cannot be signalled by their ids: %m");
        return;
    }
    *entry = replacement;
    mprotect(page, getpagesize(), PROT_READ);
}

void signals_init(void)
{
    replace_builtin(F_PG_CANCEL_BACKEND, cancel);
    replace_builtin(F_PG_TERMINATE_BACKEND, terminate);
}
