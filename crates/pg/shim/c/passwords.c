/*
 * Pooled sessions outlive their password only as long as a backend that was opened under it.
 *
 * pg_stat_activity lists each of them, so one round of pg_terminate_backend throws them all out. For a gateway
 * that does not answer it lists their backends. The pool may grow for them, but such a backend is a stand-in, and
 * ends with the last original. So one round is enough then too, whatever they open while it is under way.
 *
 * An original withdraws and then looks for the others, and a stand-in enters itself and then looks for
 * an original. So one of the two always sees the other.
 */
#include "pooling.h"

#include <signal.h>

#include "access/htup_details.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_database.h"
#include "common/hashfn.h"
#include "libpq/crypt.h"
#include "postmaster/postmaster.h"
#include "storage/ipc.h"
#include "storage/proc.h"
#include "utils/acl.h"
#include "utils/syscache.h"

enum { ABSENT, ORIGINAL, STAND_IN };

typedef struct {
    /* The rest is written only while this is ABSENT. */
    _Atomic int kind;
    int pid;
    Oid role, database;
    uint64 mark;
} Login;

/* By the number of a backend's PGPROC. */
static Login *logins;

void passwords_init(void)
{
    logins = map_zeros(MAX_BACKENDS * sizeof(Login));
}

static bool is_like_mine(const Login *other, int kind)
{
    const Login *mine = &logins[number_of_process(MyProc)];

    return other->kind == kind && other->mark == mine->mark && other->role == mine->role &&
           other->database == mine->database;
}

static bool has_original(void)
{
    for (int i = 0; i < MaxBackends; i++) {
        if (is_like_mine(&logins[i], ORIGINAL))
            return true;
    }
    return false;
}

static void withdraw(int code pg_attribute_unused(), Datum unused pg_attribute_unused())
{
    if (atomic_exchange(&logins[number_of_process(MyProc)].kind, ABSENT) != ORIGINAL || has_original())
        return;
    for (int i = 0; i < MaxBackends; i++) {
        if (is_like_mine(&logins[i], STAND_IN))
            kill(logins[i].pid, SIGTERM);
    }
}

static void enter(int kind, uint64 mark)
{
    Login *mine = &logins[number_of_process(MyProc)];

    mine->pid = MyProcPid;
    mine->role = GetAuthenticatedUserId();
    mine->database = MyDatabaseId;
    mine->mark = mark;
    mine->kind = kind;
}

/* Called once the backend is in pg_stat_activity. It withdraws before it leaves that. */
void passwords_note_login(uint64 mark)
{
    before_shmem_exit(withdraw, 0);
    enter(ORIGINAL, mark);
}

/* From now on this backend serves sessions that logged in under another password than it did. */
void passwords_serve_old(uint64 mark)
{
    if (logins[number_of_process(MyProc)].kind == STAND_IN)
        return;
    withdraw(0, 0);
    enter(STAND_IN, mark);
    if (!has_original())
        ereport(FATAL, errcode(ERRCODE_INVALID_AUTHORIZATION_SPECIFICATION),
                errmsg("this session's password has been changed or has expired; log in again"));
}

/* Changes when the password does, or expires. The verifier's salt keeps it from telling anything of the password. */
uint64 passwords_mark_of(const char *verifier)
{
    return verifier ? hash_bytes_extended((const unsigned char *) verifier, strlen(verifier), 0) : 0;
}

/* Whether the sessions of the backend with this number could log in again. */
bool passwords_still_admit(int backend)
{
    const Login *login = &logins[backend];
    HeapTuple tuple = SearchSysCacheCopy1(AUTHOID, ObjectIdGetDatum(login->role));
    Form_pg_authid role = tuple != NULL ? (Form_pg_authid) GETSTRUCT(tuple) : NULL;
    HeapTuple its_database = SearchSysCacheCopy1(DATABASEOID, ObjectIdGetDatum(login->database));
    Form_pg_database database = its_database != NULL ? (Form_pg_database) GETSTRUCT(its_database) : NULL;
    const char *detail;

    return role != NULL && role->rolcanlogin && database != NULL && database->datallowconn &&
           (role->rolsuper || (role->rolconnlimit != 0 && database->datconnlimit != 0)) &&
           passwords_mark_of(get_role_password(NameStr(role->rolname), &detail)) == login->mark &&
           pg_database_aclcheck(login->database, login->role, ACL_CONNECT) == ACLCHECK_OK;
}
