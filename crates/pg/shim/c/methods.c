/* Extensions' access methods. What one does not log is lost with its page, so only those that are known to log are relied on. */
#include "shim.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/pg_am.h"
#include "catalog/pg_inherits.h"
#include "executor/executor.h"
#include "optimizer/plancat.h"
#include "utils/guc.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/syscache.h"
#include "utils/varlena.h"

static get_relation_info_hook_type next_planning_hook;
static ExecutorCheckPerms_hook_type next_permissions_hook;
static char *logging_methods;
static bool are_all_known;

/* NULL if it is known to log. */
static const char *name_if_unknown(Oid oid)
{
    HeapTuple row = oid >= FirstNormalObjectId ? SearchSysCacheCopy1(AMOID, oid) : NULL;
    Form_pg_am method = row ? (Form_pg_am) GETSTRUCT(row) : NULL;
    List *names;
    ListCell *cell;

    if (method == NULL || method->amhandler < FirstNormalObjectId)
        return NULL;
    SplitIdentifierString(pstrdup(logging_methods), ',', &names);
    foreach (cell, names)
        if (strcmp(lfirst(cell), NameStr(method->amname)) == 0)
            return NULL;
    return NameStr(method->amname);
}

static int explain(void)
{
    errdetail("What is not in the WAL is lost when a page leaves the cache, and at a failover.");
    return errhint("If it works on a standby, a superuser can add it to tidemark.logging_access_methods.");
}

/* An unlogged relation too, since SET LOGGED does not come this way for its indexes. */
void methods_check_new(Oid created)
{
    Relation relation = RelationIdGetRelation(created);
    const char *unknown = RelationUsesLocalBuffers(relation) ? NULL : name_if_unknown(relation->rd_rel->relam);

    RelationClose(relation);
    if (unknown != NULL)
        ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
                errmsg("Tidemark does not know that the access method \"%s\" logs its changes", unknown), explain());
}

/* An earlier release may have let such an index in, or its method have left the list. It may lack rows. */
static void pass_over_indexes(PlannerInfo *root, Oid table, bool is_parent, RelOptInfo *relation)
{
    static bool has_warned;
    ListCell *cell;

    if (next_planning_hook)
        next_planning_hook(root, table, is_parent, relation);
    foreach (cell, relation->indexlist) {
        const IndexOptInfo *index = lfirst(cell);
        const char *unknown = name_if_unknown(index->relam);

        if (unknown == NULL || index->hypothetical || get_rel_persistence(table) == RELPERSISTENCE_TEMP)
            continue;
        if (!has_warned)
            ereport(WARNING, errmsg("the index \"%s\" is not used, since Tidemark does not know that \"%s\" logs its changes",
                                    get_rel_name(index->indexoid), unknown), explain());
        has_warned = true;
        relation->indexlist = foreach_delete_current(relation->indexlist, cell);
    }
}

/* Unlike a search, a table or a constraint has no other way to the right answer. */
static void require_logging(Oid relation)
{
    HeapTuple row = SearchSysCache1(RELOID, relation);
    Form_pg_class class = row ? (Form_pg_class) GETSTRUCT(row) : NULL;
    const char *unknown = class && class->relpersistence != RELPERSISTENCE_TEMP ? name_if_unknown(class->relam) : NULL;

    if (row != NULL)
        ReleaseSysCache(row);
    if (unknown != NULL)
        ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
                errmsg("\"%s\" cannot be relied on, since Tidemark does not know that \"%s\" logs its changes",
                       get_rel_name(relation), unknown), explain());
}

static void check_constraints(Relation table)
{
    List *indexes = RelationGetIndexList(table);
    ListCell *cell;

    foreach (cell, indexes) {
        HeapTuple row = SearchSysCache1(INDEXRELID, lfirst_oid(cell));
        Form_pg_index index = row ? (Form_pg_index) GETSTRUCT(row) : NULL;
        bool constrains = index && (index->indisunique || index->indisexclusion);

        if (row != NULL)
            ReleaseSysCache(row);
        if (constrains)
            require_logging(lfirst_oid(cell));
    }
    list_free(indexes);
}

static void check_table(Oid oid, bool gets_rows)
{
    Relation table = RelationIdGetRelation(oid);

    if (table == NULL)
        return;
    require_logging(oid);
    if (gets_rows)
        check_constraints(table);
    RelationClose(table);
}

static void on_methods_changed(Datum unused pg_attribute_unused(), int cache pg_attribute_unused(), uint32 hash pg_attribute_unused())
{
    are_all_known = false;
}

static void on_list_changed(const char *list pg_attribute_unused(), void *unused pg_attribute_unused())
{
    are_all_known = false;
}

/* Nearly no database has one, and its statements then pay nothing. */
static bool has_unknown_method(void)
{
    Relation methods;
    SysScanDesc scan;

    if (are_all_known)
        return false;
    methods = table_open(AccessMethodRelationId, AccessShareLock);
    scan = systable_beginscan(methods, InvalidOid, false, NULL, 0, NULL);
    are_all_known = true;
    PG_TRY();
    {
        for (HeapTuple row; (row = systable_getnext(scan)) != NULL;)
            if (name_if_unknown(((Form_pg_am) GETSTRUCT(row))->oid) != NULL)
                are_all_known = false;
    }
    PG_CATCH();
    {
        are_all_known = false;
        PG_RE_THROW();
    }
    PG_END_TRY();
    systable_endscan(scan);
    table_close(methods, AccessShareLock);
    return !are_all_known;
}

/* Every statement that reads or writes rows comes this way, COPY too. */
static bool on_permissions(PERMISSIONS_PARAMETERS)
{
    ListCell *cell, *part;

    foreach (cell, range_table) {
        RangeTblEntry *entry = lfirst_node(RangeTblEntry, cell);
        bool gets_rows = (permissions_field(entry, requiredPerms) & (ACL_INSERT | ACL_UPDATE)) != 0;
        bool routes_rows = gets_rows && entry->relkind == RELKIND_PARTITIONED_TABLE;

        if (entry->rtekind != RTE_RELATION || entry->relid < FirstNormalObjectId || !has_unknown_method())
            continue;
        foreach (part, routes_rows || (gets_rows && entry->inh) ? find_all_inheritors(entry->relid, AccessShareLock, NULL)
                                                                : list_make1_oid(entry->relid))
            check_table(lfirst_oid(part), gets_rows);
    }
    return next_permissions_hook == NULL || next_permissions_hook(PERMISSIONS_ARGUMENTS);
}

void methods_init(void)
{
    DefineCustomStringVariable("tidemark.logging_access_methods", "Extensions' access methods that log all their changes.",
                               NULL, &logging_methods, "bloom, rum, hnsw, ivfflat", PGC_SUSET, GUC_LIST_INPUT, NULL,
                               on_list_changed, NULL);
    CacheRegisterSyscacheCallback(AMOID, on_methods_changed, 0);
    next_permissions_hook = ExecutorCheckPerms_hook;
    ExecutorCheckPerms_hook = on_permissions;
    next_planning_hook = get_relation_info_hook;
    get_relation_info_hook = pass_over_indexes;
}
