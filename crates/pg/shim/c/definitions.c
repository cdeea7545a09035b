/*
 * Keeps one role, and all roles together, from defining more than the query nodes and pageservers can hold, since each
 * has every database's definitions in memory. Superusers are not limited, and neither is what is temporary.
 *
 * What they have is found by reading the catalogs, which takes time. So that is done only once they may have
 * used up the room that there was at the last count. Another database's catalogs are read by a worker.
 */
#include "shim.h"

#include "access/detoast.h"
#include "access/genam.h"
#include "access/heapam.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "catalog/objectaddress.h"
#include "catalog/pg_cast.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_database.h"
#include "catalog/pg_enum.h"
#include "catalog/pg_language.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_operator.h"
#include "catalog/pg_policy.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_rewrite.h"
#include "catalog/pg_type.h"
#include "commands/dbcommands.h"
#include "commands/defrem.h"
#include "common/hashfn.h"
#include "executor/instrument.h"
#include "postmaster/bgworker.h"
#include "storage/latch.h"
#include "storage/proc.h"
#include "tcop/tcopprot.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
#include "utils/timestamp.h"
#include "utils/wait_event.h"

#define KB ((int64) 1 << 10)

/* About what each takes on a query node. An empty database takes less there, and more on a pageserver. */
#define DATABASE_BYTES (KB * KB)
#define TABLE_BYTES (8 * KB)
#define OBJECT_BYTES KB
#define COLUMN_BYTES 512
#define PART_BYTES 128

/* The nodes keep so much of any one value, and of what all of an owner's have beyond that. See derived.rs. */
#define SMALL_BYTES_MAX (64 * KB)
#define LARGE_BYTES_MAX (132 * KB * KB)

/* What a statement may have added, besides a multiple of its log. A short constant can print as a very long one. */
#define DEFINITION_BYTES_MAX (64 * KB)
#define EXPRESSION_BYTES_MAX (4 * KB * KB)
#define BYTES_PER_LOGGED_BYTE 8

/* Constants of users' types may print this much longer than they are stored. The nodes keep no more: see views.rs. */
#define PRINTED_BYTES_PER_BYTE 32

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
    Tally tallies[TALLIES];
} Whole;

typedef struct {
    Oid object, owner;
} Owned;

/* For large values. */
typedef struct {
    Oid owner;
    int64 left_bytes;
} Allowance;

typedef struct {
    /* Not the role's definitions alone, but everybody's. */
    bool is_of_all;
    /* The relations and types that are counted. */
    HTAB *own;
    HTAB *allowances;
    TupleDesc columns;
    HeapTuple row;
} Census;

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

/* A member can give a role its objects, and make them in its name. */
static bool is_mine(Census *census, Oid owner)
{
    return census->is_of_all || is_member_of_role_nosuper(GetUserId(), owner);
}

static void enter(Census *census, Oid object, Oid owner)
{
    ((Owned *) hash_search(census->own, &object, HASH_ENTER, NULL))->owner = owner;
}

static bool has(Census *census, Oid object)
{
    return hash_search(census->own, &object, HASH_FIND, NULL) != NULL;
}

static int64 printed_bytes(Const *constant)
{
    bool is_long;
    int64 bytes;
    Oid output;
    char *text;

    CHECK_FOR_INTERRUPTS();
    getTypeOutputInfo(constant->consttype, &output, &is_long);
    text = OidOutputFunctionCall(output, constant->constvalue);
    bytes = strlen(text);
    pfree(text);
    return bytes;
}

/* Those constants of a stored expression that may be long. */
static List *constants_of(const char *tree)
{
    List *constants = NIL;

    while ((tree = strstr(tree, "{CONST :consttype ")) != NULL) {
        size_t length = strcspn(tree, "}") + 1;
        Const *constant = stringToNode(pnstrdup(tree, length));

        if (!constant->constisnull && constant->constlen == -1)
            constants = lappend(constants, constant);
        tree += length;
    }
    return constants;
}

static bool is_of_users_type(Const *constant)
{
    return constant->consttype >= FirstNormalObjectId;
}

/* The most that those of users' types may print as, together. */
static int64 users_bytes_max(List *constants)
{
    int64 stored_bytes = 0;
    ListCell *cell;

    foreach (cell, constants)
        if (is_of_users_type(lfirst(cell)))
            stored_bytes += toast_raw_datum_size(lfirst_node(Const, cell)->constvalue);
    return stored_bytes == 0 ? 0 : SMALL_BYTES_MAX + stored_bytes * PRINTED_BYTES_PER_BYTE;
}

/* The constants in a stored expression, as they print. Those of users' types are not printed, since anybody may be changing the types. */
static int64 constants_bytes(const char *tree, int64 bytes_max)
{
    List *constants = constants_of(tree);
    int64 bytes = users_bytes_max(constants);
    ListCell *cell;

    foreach (cell, constants)
        if (!is_of_users_type(lfirst(cell)) && bytes < bytes_max)
            bytes += bytes_max > SMALL_BYTES_MAX ? printed_bytes(lfirst(cell)) : SMALL_BYTES_MAX;
    return bytes;
}

/* The stored expression of a rule or of a domain's check that has just been made. NULL, if the nodes keep none. */
static char *new_expression(Oid class, Oid object)
{
    Relation catalog = table_open(class, AccessShareLock);
    bool is_rule = class == RewriteRelationId, is_null = true;
    Datum value = 0;
    SysScanDesc scan;
    ScanKeyData key;
    HeapTuple row;
    char *tree;

    ScanKeyInit(&key, get_object_attnum_oid(class), BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(object));
    scan = systable_beginscan(catalog, get_object_oid_index(class), true, SnapshotSelf, 1, &key);
    row = systable_getnext(scan);
    if (row && (is_rule ? get_rel_persistence(((Form_pg_rewrite) GETSTRUCT(row))->ev_class) != RELPERSISTENCE_TEMP
                        : OidIsValid(((Form_pg_constraint) GETSTRUCT(row))->contypid)))
        value = heap_getattr(row, is_rule ? Anum_pg_rewrite_ev_action : Anum_pg_constraint_conbin,
                             RelationGetDescr(catalog), &is_null);
    tree = is_null ? NULL : TextDatumGetCString(value);
    systable_endscan(scan);
    table_close(catalog, AccessShareLock);
    return tree;
}

/* All are printed, so that one which cannot be fails here, and not in another's count. */
static void check_constants(const char *tree)
{
    List *constants = tree ? constants_of(tree) : NIL;
    int64 left_bytes = users_bytes_max(constants);
    ListCell *cell;

    foreach (cell, constants) {
        int64 bytes = printed_bytes(lfirst(cell));

        if (is_of_users_type(lfirst(cell)) && (left_bytes -= bytes) < 0)
            ereport(ERROR, errcode(ERRCODE_CONFIGURATION_LIMIT_EXCEEDED),
                    errmsg("constants of user-defined types print too long for a definition"),
                    errdetail("They may print as %d kB and %d times their stored size.", (int) (SMALL_BYTES_MAX / KB),
                              PRINTED_BYTES_PER_BYTE),
                    errhint("Keep the values in a table."));
    }
}

/* A value of a relation or a type that is counted. */
static int64 value_bytes(Census *census, Oid object, int column, bool is_expression)
{
    Owned *owned = hash_search(census->own, &object, HASH_FIND, NULL);
    bool is_null, is_known;
    Datum value = heap_getattr(census->row, column, census->columns, &is_null);
    Allowance *allowance;
    int64 bytes;

    if (!owned || is_null)
        return 0;
    allowance = hash_search(census->allowances, &owned->owner, HASH_ENTER, &is_known);
    if (!is_known)
        allowance->left_bytes = LARGE_BYTES_MAX;
    bytes = toast_raw_datum_size(value);
    /* A stored expression is many times longer than its SQL. */
    if (is_expression)
        bytes = bytes / 8 + constants_bytes(TextDatumGetCString(value), SMALL_BYTES_MAX + allowance->left_bytes);
    bytes = Min(bytes, SMALL_BYTES_MAX + allowance->left_bytes);
    allowance->left_bytes -= Max(bytes - SMALL_BYTES_MAX, 0);
    return bytes;
}

/* The nodes keep the body of a function in SQL. Its trees, like a policy's, give no SQL that is longer. */
static int64 body_bytes(Census *census)
{
    static const int kept[] = {Anum_pg_proc_proallargtypes, Anum_pg_proc_proargnames, Anum_pg_proc_proargdefaults,
                               Anum_pg_proc_prosrc,         Anum_pg_proc_prosqlbody,  Anum_pg_proc_proconfig,
                               Anum_pg_proc_proacl};
    Form_pg_proc function = (Form_pg_proc) GETSTRUCT(census->row);
    int64 bytes = 0;

    if (function->prolang != SQLlanguageId)
        return 0;
    enter(census, function->oid, function->proowner);
    for (size_t i = 0; i < lengthof(kept); i++)
        bytes += value_bytes(census, function->oid, kept[i], false);
    return bytes;
}

static int64 row_bytes(Census *census, Oid catalog)
{
    void *row = GETSTRUCT(census->row);
    Form_pg_class class = row;
    Form_pg_type type = row;
    Form_pg_attribute column = row;
    Form_pg_constraint constraint = row;
    Form_pg_proc function = row;
    Form_pg_policy policy = row;
    Form_pg_cast cast = row;

    /* The rows of the other catalogs begin with their oid. */
    if (census->is_of_all && catalog != AttributeRelationId && *(Oid *) row < FirstNormalObjectId)
        return 0;
    switch (catalog) {
    case RelationRelationId:
        if (class->relpersistence == RELPERSISTENCE_TEMP || !is_mine(census, class->relowner))
            return 0;
        if (class->relkind == RELKIND_INDEX || class->relkind == RELKIND_TOASTVALUE)
            return OBJECT_BYTES;
        enter(census, class->oid, class->relowner);
        return (class->relkind == RELKIND_RELATION || class->relkind == RELKIND_MATVIEW ? TABLE_BYTES : OBJECT_BYTES) +
               class->relnatts * COLUMN_BYTES + value_bytes(census, class->oid, Anum_pg_class_relacl, false);
    case TypeRelationId:
        if (!is_mine(census, type->typowner))
            return 0;
        enter(census, type->oid, type->typowner);
        return OidIsValid(type->typrelid) || OidIsValid(type->typelem) ? 0 : OBJECT_BYTES;
    case AttributeRelationId:
        return value_bytes(census, column->attrelid, Anum_pg_attribute_attmissingval, false) +
               value_bytes(census, column->attrelid, Anum_pg_attribute_attacl, false);
    case RewriteRelationId:
        return value_bytes(census, ((Form_pg_rewrite) row)->ev_class, Anum_pg_rewrite_ev_action, true);
    case ConstraintRelationId:
        if (!has(census, constraint->contypid))
            return 0;
        return PART_BYTES + value_bytes(census, constraint->contypid, Anum_pg_constraint_conbin, true);
    case EnumRelationId:
        return has(census, ((Form_pg_enum) row)->enumtypid) ? PART_BYTES : 0;
    case CastRelationId:
        return has(census, cast->castsource) || has(census, cast->casttarget) ? OBJECT_BYTES : 0;
    case ProcedureRelationId:
        return is_mine(census, function->proowner) ? OBJECT_BYTES + function->pronargs * PART_BYTES + body_bytes(census) : 0;
    case PolicyRelationId:
        if (!has(census, policy->polrelid))
            return 0;
        return PART_BYTES + value_bytes(census, policy->polrelid, Anum_pg_policy_polroles, false) +
               value_bytes(census, policy->polrelid, Anum_pg_policy_polqual, false);
    case OperatorRelationId:
        return is_mine(census, ((Form_pg_operator) row)->oprowner) ? OBJECT_BYTES : 0;
    case CollationRelationId:
        return is_mine(census, ((Form_pg_collation) row)->collowner) ? OBJECT_BYTES : 0;
    default:
        return is_mine(census, ((Form_pg_namespace) row)->nspowner) ? OBJECT_BYTES : 0;
    }
}

static HTAB *by_oid(size_t entry_bytes)
{
    HASHCTL shape = {.keysize = sizeof(Oid), .entrysize = entry_bytes, .hcxt = CurrentMemoryContext};

    return hash_create("definitions", 256, &shape, HASH_ELEM | HASH_BLOBS | HASH_CONTEXT);
}

/* What is not yet committed counts too, or many transactions could each take all the room. */
static int64 count_bytes(bool is_of_all)
{
    static const Oid catalogs[] = {RelationRelationId,   TypeRelationId,      AttributeRelationId, RewriteRelationId,
                                   ConstraintRelationId, EnumRelationId,      CastRelationId,      ProcedureRelationId,
                                   OperatorRelationId,   CollationRelationId, NamespaceRelationId, PolicyRelationId};
    Census census = {.is_of_all = is_of_all, .own = by_oid(sizeof(Owned)), .allowances = by_oid(sizeof(Allowance))};
    MemoryContext scratch = AllocSetContextCreate(CurrentMemoryContext, "definitions", ALLOCSET_DEFAULT_SIZES);
    SnapshotData dirty;
    int64 bytes = 0;

    InitDirtySnapshot(dirty);
    /* For values that are out of line. */
    PushActiveSnapshot(GetCatalogSnapshot(RelationRelationId));
    for (size_t i = 0; i < lengthof(catalogs); i++) {
        Relation catalog = table_open(catalogs[i], AccessShareLock);
        TableScanDesc scan = table_beginscan(catalog, &dirty, 0, NULL);

        census.columns = RelationGetDescr(catalog);
        while ((census.row = heap_getnext(scan, ForwardScanDirection)) != NULL) {
            MemoryContext outer = MemoryContextSwitchTo(scratch);

            bytes += row_bytes(&census, catalogs[i]);
            MemoryContextSwitchTo(outer);
            MemoryContextReset(scratch);
        }
        table_endscan(scan);
        table_close(catalog, AccessShareLock);
    }
    PopActiveSnapshot();
    MemoryContextDelete(scratch);
    hash_destroy(census.own);
    hash_destroy(census.allowances);
    return bytes;
}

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
    int64 taken_bytes = tally_of(MyDatabaseId)->taken_bytes, bytes = count_bytes(true);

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

/*
 * The last of the room is for roles that have little, so that those who took the rest do not stop them. A database that
 * this primary has never been able to count may have all the rest. `made` is a new database, if any.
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
    if ((bytes > common_bytes || OidIsValid(unknown)) && !OidIsValid(made) && count_bytes(false) <= limit_bytes / SMALL_ROLE_SHARES)
        allowed_bytes = limit_bytes;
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
    if ((bytes = count_bytes(false)) > limit_bytes)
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
        check_constants(new_expression(class, object));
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
