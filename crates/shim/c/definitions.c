/*
 * Keeps one role from defining more than the query nodes and pageservers can hold, since each has every database's
 * definitions in memory. Superusers are not limited, and neither is what is temporary.
 *
 * What a role has is found by reading the catalogs, which takes time. So that is done only once it may have
 * used up the room that it had at the last count.
 */
#include "shim.h"

#include "access/detoast.h"
#include "access/heapam.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_cast.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_enum.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_operator.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_rewrite.h"
#include "catalog/pg_type.h"
#include "common/hashfn.h"
#include "executor/instrument.h"
#include "storage/lmgr.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/guc.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/resowner.h"
#include "utils/snapmgr.h"
#include "utils/typcache.h"

#define KB ((int64) 1 << 10)

/* About what each takes on a query node. */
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

/* Shares of the limit: the room that a role has before its first count, and the least after any. */
#define FIRST_ROOM_SHARES 8
#define LEAST_ROOM_SHARES 64

#define ACCOUNTS 4096

/* Two that fall on the same one are only counted more often. */
typedef struct {
    _Atomic uint64 whose;
    _Atomic int64 room_bytes;
} Account;

typedef struct {
    /* The relations and types that are the role's. */
    HTAB *own;
    TupleDesc columns;
    HeapTuple row;
    int64 large_bytes;
} Census;

static ProcessUtility_hook_type next_utility_hook;
static object_access_hook_type next_access_hook;

static int limit_mb;
static Account *accounts;
/* By the relations and columns that the statement in hand has made. */
static int64 added_bytes_max;

/* A member can give a role its objects, and make them in its name. */
static bool is_mine(Oid owner)
{
    return is_member_of_role_nosuper(GetUserId(), owner);
}

static bool has(Census *census, Oid object)
{
    return hash_search(census->own, &object, HASH_FIND, NULL) != NULL;
}

/* Locks a type and its parts. It fails, and does not wait, if another transaction is making, changing or dropping any. */
static bool hold_type(Oid type)
{
    LOCKTAG tag;
    TupleDesc fields;

    check_stack_depth();
    CHECK_FOR_INTERRUPTS();
    if (type < FirstNormalObjectId)
        return true;
    SET_LOCKTAG_OBJECT(tag, MyDatabaseId, TypeRelationId, type, 0);
    if (LockAcquire(&tag, AccessShareLock, false, true) == LOCKACQUIRE_NOT_AVAIL)
        return false;
    AcceptInvalidationMessages();
    switch (get_typtype(type)) {
    case '\0':
        return false;
    case TYPTYPE_DOMAIN:
        return hold_type(getBaseType(type));
    case TYPTYPE_RANGE:
        return hold_type(get_range_subtype(type));
    case TYPTYPE_MULTIRANGE:
        return hold_type(get_multirange_range(type));
    case TYPTYPE_COMPOSITE:
        if (!ConditionalLockRelationOid(get_typ_typrelid(type), AccessShareLock))
            return false;
        fields = lookup_rowtype_tupdesc_copy(type, -1);
        /* A dropped one has no type. */
        for (int i = 0; i < fields->natts; i++)
            if (!hold_type(TupleDescAttr(fields, i)->atttypid))
                return false;
        return true;
    default:
        return hold_type(get_element_type(type));
    }
}

/* -1, if it cannot be printed just now. */
static int64 printed_bytes(Const *constant)
{
    ResourceOwner outer = CurrentResourceOwner, own = ResourceOwnerCreate(outer, "a constant's types");
    int64 bytes = -1;
    bool is_long;
    Oid output;

    CurrentResourceOwner = own;
    if (hold_type(constant->consttype)) {
        getTypeOutputInfo(constant->consttype, &output, &is_long);
        bytes = strlen(OidOutputFunctionCall(output, constant->constvalue));
    }
    ResourceOwnerRelease(own, RESOURCE_RELEASE_LOCKS, false, false);
    CurrentResourceOwner = outer;
    ResourceOwnerDelete(own);
    return bytes;
}

/* The constants in a stored expression, as they print. Any that cannot be printed may be long. */
static int64 constants_bytes(const char *tree)
{
    int64 bytes = 0, least_bytes = 0;

    while ((tree = strstr(tree, "{CONST :consttype ")) != NULL) {
        size_t length = strcspn(tree, "}") + 1;
        Const *constant = stringToNode(pnstrdup(tree, length));
        int64 printed = !constant->constisnull && constant->constlen == -1 ? printed_bytes(constant) : 0;

        if (printed < 0)
            least_bytes = SMALL_BYTES_MAX;
        else
            bytes += printed;
        tree += length;
    }
    return Max(bytes, least_bytes);
}

static int64 value_bytes(Census *census, int column, bool is_expression)
{
    bool is_null;
    Datum value = heap_getattr(census->row, column, census->columns, &is_null);
    int64 bytes = is_null ? 0 : toast_raw_datum_size(value);

    /* A stored expression is many times longer than its SQL. */
    if (is_expression && !is_null)
        bytes = bytes / 8 + constants_bytes(TextDatumGetCString(value));
    census->large_bytes += Max(bytes - SMALL_BYTES_MAX, 0);
    return Min(bytes, SMALL_BYTES_MAX);
}

static int64 row_bytes(Census *census, Oid catalog)
{
    void *row = GETSTRUCT(census->row);
    Form_pg_class class = row;
    Form_pg_type type = row;
    Form_pg_attribute column = row;
    Form_pg_proc function = row;
    Form_pg_cast cast = row;

    switch (catalog) {
    case RelationRelationId:
        if (class->relpersistence == RELPERSISTENCE_TEMP || !is_mine(class->relowner))
            return 0;
        if (class->relkind == RELKIND_INDEX || class->relkind == RELKIND_TOASTVALUE)
            return OBJECT_BYTES;
        hash_search(census->own, &class->oid, HASH_ENTER, NULL);
        return (class->relkind == RELKIND_RELATION || class->relkind == RELKIND_MATVIEW ? TABLE_BYTES : OBJECT_BYTES) +
               class->relnatts * COLUMN_BYTES + value_bytes(census, Anum_pg_class_relacl, false);
    case TypeRelationId:
        if (!is_mine(type->typowner))
            return 0;
        hash_search(census->own, &type->oid, HASH_ENTER, NULL);
        return OidIsValid(type->typrelid) || OidIsValid(type->typelem) ? 0 : OBJECT_BYTES;
    case AttributeRelationId:
        if (!has(census, column->attrelid))
            return 0;
        return value_bytes(census, Anum_pg_attribute_attmissingval, false) +
               value_bytes(census, Anum_pg_attribute_attacl, false);
    case RewriteRelationId:
        return has(census, ((Form_pg_rewrite) row)->ev_class) ? value_bytes(census, Anum_pg_rewrite_ev_action, true) : 0;
    case ConstraintRelationId:
        if (!has(census, ((Form_pg_constraint) row)->contypid))
            return 0;
        return PART_BYTES + value_bytes(census, Anum_pg_constraint_conbin, true);
    case EnumRelationId:
        return has(census, ((Form_pg_enum) row)->enumtypid) ? PART_BYTES : 0;
    case CastRelationId:
        return has(census, cast->castsource) || has(census, cast->casttarget) ? OBJECT_BYTES : 0;
    case ProcedureRelationId:
        return is_mine(function->proowner) ? OBJECT_BYTES + function->pronargs * PART_BYTES : 0;
    case OperatorRelationId:
        return is_mine(((Form_pg_operator) row)->oprowner) ? OBJECT_BYTES : 0;
    case CollationRelationId:
        return is_mine(((Form_pg_collation) row)->collowner) ? OBJECT_BYTES : 0;
    default:
        return is_mine(((Form_pg_namespace) row)->nspowner) ? OBJECT_BYTES : 0;
    }
}

/* What is not yet committed counts too, or many transactions could each take all the room. */
static int64 count_bytes(void)
{
    static const Oid catalogs[] = {RelationRelationId,   TypeRelationId,      AttributeRelationId, RewriteRelationId,
                                   ConstraintRelationId, EnumRelationId,      CastRelationId,      ProcedureRelationId,
                                   OperatorRelationId,   CollationRelationId, NamespaceRelationId};
    HASHCTL shape = {.keysize = sizeof(Oid), .entrysize = sizeof(Oid), .hcxt = CurrentMemoryContext};
    Census census = {.own = hash_create("own objects", 256, &shape, HASH_ELEM | HASH_BLOBS | HASH_CONTEXT)};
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
    return bytes + Min(census.large_bytes, LARGE_BYTES_MAX);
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
    if ((bytes = count_bytes()) > limit_bytes)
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
        return EXPRESSION_BYTES_MAX;
    case T_CreateFunctionStmt:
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
}

static void on_utility(PlannedStmt *plan, const char *text, bool read_only_tree, ProcessUtilityContext context,
                       ParamListInfo parameters, QueryEnvironment *environment, DestReceiver *destination,
                       QueryCompletion *completion)
{
    volatile int64 bytes_max = most_added_by(plan->utilityStmt);
    uint64 logged_before = pgWalUsage.wal_bytes;
    int64 of_outer = added_bytes_max;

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
    if (bytes_max > 0 && limit_mb > 0 && !superuser())
        take_room(bytes_max + (pgWalUsage.wal_bytes - logged_before) * BYTES_PER_LOGGED_BYTE);
}

void definitions_init(void)
{
    DefineCustomIntVariable("tidemark.definitions_limit", "What a role's definitions in a database may take on a query node.",
                            NULL, &limit_mb, 0, 0, INT_MAX, PGC_SUSET, GUC_UNIT_MB, NULL, NULL, NULL);
    accounts = map_zeros(ACCOUNTS * sizeof(Account));
    next_access_hook = object_access_hook;
    object_access_hook = on_object_access;
    next_utility_hook = ProcessUtility_hook;
    ProcessUtility_hook = on_utility;
}
