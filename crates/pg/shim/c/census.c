/* Weighs the definitions in this database: about what they take on a query node. definitions.c limits that. */
#include "census.h"

#include "access/detoast.h"
#include "access/genam.h"
#include "access/heapam.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/objectaddress.h"
#include "catalog/pg_cast.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_enum.h"
#include "catalog/pg_language.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_operator.h"
#include "catalog/pg_policy.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_rewrite.h"
#include "catalog/pg_type.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"

#define TABLE_BYTES (8 * KB)
#define OBJECT_BYTES KB
#define COLUMN_BYTES 512
#define PART_BYTES 128

/* The nodes keep so much of any one value, and of what all of an owner's have beyond that. See derived.rs. */
#define SMALL_BYTES_MAX (64 * KB)
#define LARGE_BYTES_MAX (132 * KB * KB)

/* Constants of users' types may print this much longer than they are stored. The nodes keep no more: see views.rs. */
#define PRINTED_BYTES_PER_BYTE 32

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
void census_check_constants(Oid class, Oid object)
{
    const char *tree = new_expression(class, object);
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
int64 census_bytes(bool is_of_all)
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
