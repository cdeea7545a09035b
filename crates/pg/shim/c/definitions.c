/*
 * Keeps one role, and all roles together, from defining more than the query nodes and pageservers can hold, since each
 * has every database's definitions in memory. Superusers are not limited, and neither is what is temporary.
 *
 * What they have is found by reading the catalogs, which takes time. So that is done only once they may have
 * used up the room that there was at the last count. Another database's catalogs are read by a worker.
 */
#include "census.h"

#include "access/heapam.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_database.h"
#include "catalog/pg_rewrite.h"
#include "commands/dbcommands.h"
#include "commands/defrem.h"
#include "common/hashfn.h"
#include "executor/instrument.h"
#include "postmaster/bgworker.h"
#include "storage/latch.h"
#include "storage/proc.h"
#include "tcop/tcopprot.h"
#include "tcop/utility.h"
#include "utils/guc.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
#include "utils/timestamp.h"
#include "utils/wait_event.h"

/* An empty one takes less on a query node, and more on a pageserver. */
#define DATABASE_BYTES (KB * KB)

/* What a statement may have added, besides a multiple of its log. A short constant can print as a very long one. */
#define DEFINITION_BYTES_MAX (64 * KB)
#define EXPRESSION_BYTES_MAX (4 * KB * KB)
#define BYTES_PER_LOGGED_BYTE 8

/* Shares of the limit: the room that a role has before its first count, and the least after any. */
#define FIRST_ROOM_SHARES 8
#define LEAST_ROOM_SHARES 64

/* Shares of the limit on all: the last of it, and the most that a role may have to take from that. */
#define RESERVE_SHARES 4
#define SMALL_ROLE_SHARES 128

/* A new database waits so long for the counts that it needs. */
#define COUNTS_WAIT_MS 30000
#define COUNTS_RETRY_MS 200

#define ACCOUNTS 4096
#define TALLIES 65536

/* Two that fall on the same one are only counted more often. */
typedef struct {
    _Atomic uint64 whose;
    _Atomic int64 room_bytes;
} Account;

/* What a database has. Here too, two that fall on the same one are counted more often. */
typedef struct {
    /* Its oid, and the kilobytes at its last count. */
    _Atomic uint64 counted;
    _Atomic bool has_grown;
    /* What it has taken of the common room since. */
    _Atomic int64 taken_bytes;
} Tally;

typedef struct {
    _Atomic bool is_opened;
    _Atomic int64 room_bytes;
    /* What could be counted when some database first could not, or 0. */
    _Atomic int64 bytes_beside_unknown;
    Tally tallies[TALLIES];
} Whole;

void tidemark_count_definitions(Datum database);

static ProcessUtility_hook_type next_utility_hook;
static object_access_hook_type next_access_hook;

static int limit_mb, limit_of_all_mb;
static Account *accounts;
static Whole *whole;
/* What the database that the statement in hand makes will have. */
static int64 copied_bytes;
/* By the relations and columns that the statement in hand has made. */
static int64 added_bytes_max;

static Tally *tally_of(Oid database)
{
    return &whole->tallies[hash_bytes_uint32(database) % TALLIES];
}

/* -1, if it is not known. */
static int64 known_bytes(Oid database)
{
    uint64 counted = tally_of(database)->counted;

    return counted >> 32 == database ? (uint32) counted * KB : -1;
}

static void note_bytes(Oid database, int64 bytes)
{
    tally_of(database)->counted = (uint64) database << 32 | Min(bytes / KB, PG_UINT32_MAX);
}

/* The most that it can have, if it has ever been counted. */
static int64 possible_bytes(Oid database)
{
    int64 taken_bytes = tally_of(database)->taken_bytes;

    return Max(known_bytes(database), 0) + taken_bytes;
}

/* Counts this database, and notes no less than `least_bytes`. */
static int64 recount(int64 least_bytes)
{
    int64 taken_bytes = tally_of(MyDatabaseId)->taken_bytes, bytes = census_bytes(true);

    note_bytes(MyDatabaseId, Max(bytes, least_bytes));
    atomic_compare_exchange_strong(&tally_of(MyDatabaseId)->taken_bytes, &taken_bytes, 0);
    return bytes;
}

void tidemark_count_definitions(Datum database)
{
    pqsignal(SIGTERM, die);
    BackgroundWorkerUnblockSignals();
    /* Whoever holds the database locked must not hold up the backend that waits for this. */
    SetConfigOption("lock_timeout", "1s", PGC_SUSET, PGC_S_OVERRIDE);
    /* Or the database's owner could not drop it by force. */
    memcpy(&MyProc->roleId, MyBgworkerEntry->bgw_extra, sizeof(Oid));
    BackgroundWorkerInitializeConnectionByOid(DatumGetObjectId(database), InvalidOid, BGWORKER_BYPASS_ALLOWCONN);
    StartTransactionCommand();
    tally_of(MyDatabaseId)->has_grown = false;
    PG_TRY();
    {
        recount(0);
    }
    PG_CATCH();
    {
        tally_of(MyDatabaseId)->has_grown = true;
        PG_RE_THROW();
    }
    PG_END_TRY();
    CommitTransactionCommand();
}

/* Against logins, by another transaction or this one. A worker would wait in vain, and an owner can keep many so. */
static bool is_locked(Oid database)
{
    LOCKTAG tag;

    SET_LOCKTAG_OBJECT(tag, InvalidOid, DatabaseRelationId, database, 0);
    if (holds_lock_in_mode(&tag, ShareLock) || holds_lock_in_mode(&tag, AccessExclusiveLock) ||
        LockAcquire(&tag, RowExclusiveLock, false, true) == LOCKACQUIRE_NOT_AVAIL)
        return true;
    LockRelease(&tag, RowExclusiveLock, false);
    return false;
}

/* If it cannot be counted just now, it is taken to have what it had and all that it may have added. */
static int64 database_bytes(Oid database, bool is_afresh)
{
    BackgroundWorker worker = {
        .bgw_name = "tidemark definitions counter",
        .bgw_flags = BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION,
        .bgw_start_time = BgWorkerStart_RecoveryFinished,
        .bgw_restart_time = BGW_NEVER_RESTART,
        .bgw_function_name = "tidemark_count_definitions",
        .bgw_main_arg = ObjectIdGetDatum(database),
        .bgw_notify_pid = MyProcPid,
    };
    BackgroundWorkerHandle *handle;
    HeapTuple row;

    if (database == Template0DbOid || !(is_afresh || tally_of(database)->has_grown || known_bytes(database) < 0) ||
        is_locked(database) || (row = SearchSysCache1(DATABASEOID, ObjectIdGetDatum(database))) == NULL)
        return possible_bytes(database);
    memcpy(worker.bgw_extra, &((Form_pg_database) GETSTRUCT(row))->datdba, sizeof(Oid));
    ReleaseSysCache(row);
    snprintf(worker.bgw_library_name, BGW_MAXLEN, "/proc/self/fd/%d", LIBRARY_FD);
    if (RegisterDynamicBackgroundWorker(&worker, &handle))
        WaitForBackgroundWorkerShutdown(handle);
    return possible_bytes(database);
}

/* One that has been dropped, or half so, never will be. */
static bool is_yet_to_be_counted(Oid database)
{
    HeapTuple row;

    if (database == Template0DbOid || known_bytes(database) >= 0)
        return false;
    row = SearchSysCacheCopy1(DATABASEOID, ObjectIdGetDatum(database));
    return row != NULL && ((Form_pg_database) GETSTRUCT(row))->datconnlimit != DATCONNLIMIT_INVALID_DB;
}

/* Of all databases but this one and `made`, with those that others are making. `unknown` is set to one that may have any amount. */
static int64 others_bytes(Oid made, bool is_afresh, Oid *unknown)
{
    Relation catalog = table_open(DatabaseRelationId, AccessShareLock);
    List *databases = NIL;
    SnapshotData dirty;
    TableScanDesc scan;
    int64 bytes = 0;
    ListCell *cell;
    HeapTuple row;

    InitDirtySnapshot(dirty);
    scan = table_beginscan(catalog, &dirty, 0, NULL);
    while ((row = heap_getnext(scan, ForwardScanDirection)) != NULL)
        databases = list_append_unique_oid(databases, ((Form_pg_database) GETSTRUCT(row))->oid);
    table_endscan(scan);
    table_close(catalog, AccessShareLock);
    foreach (cell, databases) {
        Oid database = lfirst_oid(cell);

        bytes += DATABASE_BYTES;
        if (database == MyDatabaseId || database == made)
            continue;
        bytes += database_bytes(database, is_afresh);
        if (is_yet_to_be_counted(database))
            *unknown = database;
    }
    return bytes;
}

static int64 most_beside_unknown(int64 bytes, int64 limit_bytes)
{
    int64 first_bytes = 0;

    atomic_compare_exchange_strong(&whole->bytes_beside_unknown, &first_bytes, bytes);
    return Min((first_bytes == 0 ? bytes : first_bytes) + limit_bytes / RESERVE_SHARES, limit_bytes);
}

/*
 * The last of the room is for roles that have little, so that those who took the rest do not stop them. A database that
 * this primary has never been able to count may have all the rest, so the others grow by that last part at most.
 * `made` is a new database, if any.
 */
static void check_whole(Oid made)
{
    int64 limit_bytes = limit_of_all_mb * KB * KB, common_bytes = limit_bytes - limit_bytes / RESERVE_SHARES;
    /* This transaction may have dropped what it will bring back, so its count lowers nothing. */
    int64 own_bytes = recount(known_bytes(MyDatabaseId)), allowed_bytes = common_bytes, bytes;
    Oid unknown = InvalidOid;

    whole->room_bytes = 0;
    if (OidIsValid(made))
        own_bytes += copied_bytes;
    bytes = own_bytes + others_bytes(made, false, &unknown);
    if (!OidIsValid(unknown))
        whole->bytes_beside_unknown = 0;
    if ((bytes > common_bytes || OidIsValid(unknown)) && !OidIsValid(made) && census_bytes(false) <= limit_bytes / SMALL_ROLE_SHARES)
        allowed_bytes = OidIsValid(unknown) ? most_beside_unknown(bytes, limit_bytes) : limit_bytes;
    else if (OidIsValid(unknown))
        ereport(ERROR, errcode(ERRCODE_CONFIGURATION_LIMIT_EXCEEDED), errmsg("all databases together may have too many definitions"),
                errdetail("Those of the database with the oid %u cannot be counted. It is locked, or no background worker is free.", unknown),
                errhint("Try again later."));
    /* What was dropped elsewhere is noticed only now. */
    if (bytes > allowed_bytes && (bytes = own_bytes + others_bytes(made, true, &unknown)) > allowed_bytes)
        ereport(ERROR, errcode(ERRCODE_CONFIGURATION_LIMIT_EXCEEDED), errmsg("all databases together have too many definitions"),
                errdetail("Their tables, views, functions and types would take more than " INT64_FORMAT " MB on each query node.",
                          allowed_bytes / KB / KB),
                errhint("Drop some. A superuser can raise tidemark.all_definitions_limit, if the nodes have the memory."));
    whole->room_bytes = OidIsValid(unknown) ? 0 : common_bytes - bytes;
}

static void take_common_room(int64 bytes_max)
{
    if (!atomic_exchange(&whole->is_opened, true))
        whole->room_bytes += limit_of_all_mb * KB * KB / FIRST_ROOM_SHARES;
    if ((whole->room_bytes -= bytes_max) > 0) {
        tally_of(MyDatabaseId)->taken_bytes += bytes_max;
        return;
    }
    CommandCounterIncrement();
    check_whole(InvalidOid);
}

/* The room that it has taken is far more than it has, and each copy would count for that. */
static bool is_overrated(Oid template)
{
    return template != Template0DbOid && tally_of(template)->taken_bytes > 0;
}

/* What stops a count is mostly brief: a copy locks its template, and many at once take all the workers. */
static void wait_for_counts(Oid template)
{
    TimestampTz started_at = GetCurrentTimestamp();

    while (!TimestampDifferenceExceeds(started_at, GetCurrentTimestamp(), COUNTS_WAIT_MS)) {
        Oid unknown = InvalidOid;

        others_bytes(InvalidOid, false, &unknown);
        if (is_overrated(template))
            database_bytes(template, true);
        if (!OidIsValid(unknown) && !is_overrated(template))
            return;
        WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, COUNTS_RETRY_MS, WAIT_EVENT_PG_SLEEP);
        ResetLatch(MyLatch);
        CHECK_FOR_INTERRUPTS();
    }
}

/* It is counted before the statement locks it. */
static int64 template_bytes(CreatedbStmt *statement)
{
    const char *name = "template1";
    ListCell *cell;
    Oid template;

    foreach (cell, statement->options)
        if (strcmp(lfirst_node(DefElem, cell)->defname, "template") == 0 && lfirst_node(DefElem, cell)->arg)
            name = defGetString(lfirst(cell));
    template = get_database_oid(name, true);
    if (!OidIsValid(template))
        return 0;
    wait_for_counts(template);
    return database_bytes(template, whole->room_bytes <= 0);
}

static bool is_limited(int mb)
{
    return mb > 0 && !superuser();
}

/* Its row is there for others to see, and nothing has been copied yet. */
static void on_new_database(Oid database)
{
    tally_of(database)->has_grown = true;
    note_bytes(database, is_limited(limit_of_all_mb) ? copied_bytes : 0);
    if (is_limited(limit_of_all_mb))
        check_whole(database);
}

static void take_room(int64 bytes_max)
{
    uint64 whose = (uint64) MyDatabaseId << 32 | GetUserId(), nobody = 0;
    Account *account = &accounts[hash_bytes((unsigned char *) &whose, sizeof(whose)) % ACCOUNTS];
    int64 limit_bytes = limit_mb * KB * KB, bytes;

    if (atomic_compare_exchange_strong(&account->whose, &nobody, whose))
        account->room_bytes += limit_bytes / FIRST_ROOM_SHARES;
    if (account->whose == whose && (account->room_bytes -= bytes_max) > 0)
        return;
    account->room_bytes = 0;
    CommandCounterIncrement();
    if ((bytes = census_bytes(false)) > limit_bytes)
        ereport(ERROR, errcode(ERRCODE_CONFIGURATION_LIMIT_EXCEEDED),
                errmsg("role \"%s\" has too many definitions in this database", GetUserNameFromId(GetUserId(), false)),
                errdetail("Its tables, views, functions and types would take more than %d MB on each query node.", limit_mb),
                errhint("Drop some. A superuser can raise tidemark.definitions_limit, if the nodes have the memory."));
    account->whose = whose;
    account->room_bytes = Max(limit_bytes - bytes, limit_bytes / LEAST_ROOM_SHARES);
}

/* Relations are noticed as they are made, since only then is it known whether they are temporary. */
static int64 most_added_by(Node *statement)
{
    switch (nodeTag(statement)) {
    case T_ViewStmt:
        return ((ViewStmt *) statement)->view->relpersistence == RELPERSISTENCE_TEMP ? 0 : EXPRESSION_BYTES_MAX;
    case T_AlterDomainStmt:
        return ((AlterDomainStmt *) statement)->subtype == 'C' ? EXPRESSION_BYTES_MAX : 0;
    case T_RuleStmt:
    case T_CreateDomainStmt:
    case T_CreateFunctionStmt:
    case T_CreatePolicyStmt:
    case T_AlterPolicyStmt:
        return EXPRESSION_BYTES_MAX;
    case T_DefineStmt:
    case T_CreateEnumStmt:
    case T_AlterEnumStmt:
    case T_CreateRangeStmt:
    case T_CreateCastStmt:
    case T_CreateSchemaStmt:
    case T_CreateExtensionStmt:
        return DEFINITION_BYTES_MAX;
    default:
        return 0;
    }
}

static void on_object_access(ObjectAccessType access, Oid class, Oid object, int part, void *argument)
{
    if (next_access_hook)
        next_access_hook(access, class, object, part, argument);
    if (access == OAT_POST_CREATE && class == RelationRelationId && !((ObjectAccessPostCreate *) argument)->is_internal) {
        Relation relation = RelationIdGetRelation(object);

        /* A column that is added can have a default for the rows that there are. */
        if (!RelationUsesLocalBuffers(relation))
            added_bytes_max += part == 0 ? DEFINITION_BYTES_MAX : EXPRESSION_BYTES_MAX;
        RelationClose(relation);
    }
    if (access == OAT_POST_CREATE && (class == RewriteRelationId || class == ConstraintRelationId) && is_limited(limit_mb))
        census_check_constants(class, object);
    if (access == OAT_POST_CREATE && class == DatabaseRelationId)
        on_new_database(object);
}

static void on_utility(PlannedStmt *plan, const char *text, bool read_only_tree, ProcessUtilityContext context,
                       ParamListInfo parameters, QueryEnvironment *environment, DestReceiver *destination,
                       QueryCompletion *completion)
{
    volatile int64 bytes_max = most_added_by(plan->utilityStmt);
    uint64 logged_before = pgWalUsage.wal_bytes;
    int64 of_outer = added_bytes_max;

    /* On a standby the statement is refused, and a worker would never start. */
    if (IsA(plan->utilityStmt, CreatedbStmt) && !XactReadOnly && is_limited(limit_of_all_mb))
        copied_bytes = template_bytes((CreatedbStmt *) plan->utilityStmt);
    added_bytes_max = 0;
    PG_TRY();
    {
        (next_utility_hook ? next_utility_hook : standard_ProcessUtility)(plan, text, read_only_tree, context,
                                                                          parameters, environment, destination, completion);
        bytes_max += added_bytes_max;
    }
    PG_FINALLY();
    {
        added_bytes_max = of_outer;
    }
    PG_END_TRY();
    if (bytes_max == 0)
        return;
    bytes_max += (pgWalUsage.wal_bytes - logged_before) * BYTES_PER_LOGGED_BYTE;
    tally_of(MyDatabaseId)->has_grown = true;
    if (is_limited(limit_mb))
        take_room(bytes_max);
    if (is_limited(limit_of_all_mb))
        take_common_room(bytes_max);
}

void definitions_init(void)
{
    DefineCustomIntVariable("tidemark.definitions_limit", "What a role's definitions in a database may take on a query node.",
                            NULL, &limit_mb, 0, 0, INT_MAX, PGC_SUSET, GUC_UNIT_MB, NULL, NULL, NULL);
    DefineCustomIntVariable("tidemark.all_definitions_limit", "What all definitions together may take on a query node.",
                            NULL, &limit_of_all_mb, 0, 0, INT_MAX, PGC_SUSET, GUC_UNIT_MB, NULL, NULL, NULL);
    accounts = map_zeros(ACCOUNTS * sizeof(Account));
    whole = map_zeros(sizeof(Whole));
    next_access_hook = object_access_hook;
    object_access_hook = on_object_access;
    next_utility_hook = ProcessUtility_hook;
    ProcessUtility_hook = on_utility;
}
