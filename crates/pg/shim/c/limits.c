/*
 * Connection limits, and whether a database is in use, counted in sessions. PostgreSQL counts backends, and most pooled sessions have none.
 *
 * A session is counted here from its password on, or by its gateway once its replies are in frames.
 * A login enters itself and then counts, so of two at once at least one sees the other.
 */
#include "pooling.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_database.h"
#include "commands/dbcommands.h"
#include "commands/defrem.h"
#include "libpq/libpq-be.h"
#include "postmaster/postmaster.h"
#include "storage/ipc.h"
#include "storage/proc.h"
#include "utils/acl.h"
#include "utils/fmgroids.h"
#include "utils/syscache.h"
#include "utils/timestamp.h"

#define ASK_AGAIN_AFTER_US 20000
#define TRIES_MAX 150
/* As long as PostgreSQL waits for backends to leave. */
#define LEAVING_MS_MAX 5000
/* For a gateway that has yet to reach a new primary. */
#define ARRIVAL_MS_MAX 1000

/* By the number of a backend's PGPROC. */
static struct {
    _Atomic Oid roles[MAX_BACKENDS], databases[MAX_BACKENDS];
} *shared;

void limits_init(void)
{
    shared = map_zeros(sizeof(*shared));
}

void limits_leave_to_gateway(void)
{
    shared->roles[number_of_process(MyProc)] = shared->databases[number_of_process(MyProc)] = InvalidOid;
}

static void withdraw(int code pg_attribute_unused(), Datum unused pg_attribute_unused())
{
    limits_leave_to_gateway();
}

/* So early in a login, the index can be opened only if the relation cache had a file to start from. */
static HeapTuple find_database(const char *name)
{
    Relation databases = table_open(DatabaseRelationId, AccessShareLock);
    ScanKeyData key;
    SysScanDesc scan;
    HeapTuple found;

    ScanKeyInit(&key, Anum_pg_database_datname, BTEqualStrategyNumber, F_NAMEEQ, CStringGetDatum(name));
    scan = systable_beginscan(databases, DatabaseNameIndexId, criticalSharedRelcachesBuilt, NULL, 1, &key);
    found = heap_copytuple(systable_getnext(scan));
    systable_endscan(scan);
    table_close(databases, AccessShareLock);
    return found;
}

static bool is_over(int limit, Oid subject, const _Atomic Oid *entered, char verb, bool is_through_gateway)
{
    int count;

    if (limit < 0)
        return false;
    /* A gateway may be between two control connections. If there is sure to be one, the login's own timer ends this. */
    for (int tries = 1; (count = control_count(subject, verb)) < 0 && (is_through_gateway || tries < TRIES_MAX); tries++) {
        CHECK_FOR_INTERRUPTS();
        pg_usleep(ASK_AGAIN_AFTER_US);
    }
    /* PostgreSQL's own count is then enough. */
    if (count <= 0)
        return false;
    for (int i = 0; i < MaxBackends; i++)
        count += entered[i] == subject;
    return count > limit;
}

/* Called once a client has given its password. A role or a database that is missing is left to PostgreSQL. */
void limits_check(Port *port, bool is_through_gateway)
{
    HeapTuple its_role = SearchSysCacheCopy1(AUTHNAME, CStringGetDatum(port->user_name));
    HeapTuple its_database = find_database(port->database_name);
    Form_pg_authid role;
    Form_pg_database database;

    if (its_role == NULL || its_database == NULL)
        return;
    role = (Form_pg_authid) GETSTRUCT(its_role);
    database = (Form_pg_database) GETSTRUCT(its_database);
    before_shmem_exit(withdraw, 0);
    shared->roles[number_of_process(MyProc)] = role->oid;
    shared->databases[number_of_process(MyProc)] = database->oid;
    if (role->rolsuper || !role->rolcanlogin || channel->read_only)
        return;
    if (is_over(role->rolconnlimit, role->oid, shared->roles, VERB_COUNT_ROLE, is_through_gateway))
        ereport(FATAL, errcode(ERRCODE_TOO_MANY_CONNECTIONS), errmsg("too many connections for role \"%s\"", port->user_name));
    if (is_over(database->datconnlimit, database->oid, shared->databases, VERB_COUNT_DATABASE, is_through_gateway))
        ereport(FATAL, errcode(ERRCODE_TOO_MANY_CONNECTIONS),
                errmsg("too many connections for database \"%s\"", port->database_name));
}

/* NULL if PostgreSQL has an earlier objection. */
static const char *template_of(CreatedbStmt *statement)
{
    ListCell *cell;

    if (!have_createdb_privilege() || IsTransactionBlock() || find_database(statement->dbname) != NULL)
        return NULL;
    foreach (cell, statement->options) {
        DefElem *option = lfirst(cell);

        if (strcmp(option->defname, "template") == 0 && option->arg != NULL)
            return defGetString(option);
    }
    return "template1";
}

/* The only option of DROP DATABASE is FORCE. */
static const char *database_to_vacate(Node *statement)
{
    if (IsA(statement, DropdbStmt) && ((DropdbStmt *) statement)->options == NIL)
        return ((DropdbStmt *) statement)->dbname;
    if (IsA(statement, RenameStmt) && ((RenameStmt *) statement)->renameType == OBJECT_DATABASE)
        return ((RenameStmt *) statement)->subname;
    if (IsA(statement, CreatedbStmt))
        return template_of((CreatedbStmt *) statement);
    return NULL;
}

/* A database that is missing, or that the user may not drop, rename or copy, is left to PostgreSQL. */
void limits_refuse_if_in_use(Node *statement)
{
    const char *name = database_to_vacate(statement);
    HeapTuple found = name == NULL || XactReadOnly ? NULL : find_database(name);
    Form_pg_database database = found ? (Form_pg_database) GETSTRUCT(found) : NULL;
    const bool is_copied = IsA(statement, CreatedbStmt);
    TimestampTz began;
    int count, own;

    if (database == NULL || (database->oid == MyDatabaseId && !is_copied) ||
        !(has_privs_of_role(GetUserId(), database->datdba) || (is_copied && database->datistemplate)) ||
        (IsA(statement, DropdbStmt) && (database->datistemplate || IsTransactionBlock())))
        return;
    own = database->oid == MyDatabaseId && !OidIsValid(shared->databases[number_of_process(MyProc)]);
    began = GetCurrentTimestamp();
    while ((count = control_count(database->oid, VERB_COUNT_DATABASE) - own) != 0 &&
           !TimestampDifferenceExceeds(began, GetCurrentTimestamp(), count < 0 ? ARRIVAL_MS_MAX : LEAVING_MS_MAX)) {
        CHECK_FOR_INTERRUPTS();
        pg_usleep(ASK_AGAIN_AFTER_US);
    }
    if (count > 0)
        ereport(ERROR, errcode(ERRCODE_OBJECT_IN_USE),
                errmsg("%sdatabase \"%s\" is being accessed by other users", is_copied ? "source " : "", name),
                errdetail_plural("There is %d other session using the database.",
                                 "There are %d other sessions using the database.", count, count));
}
