/* Extensions' access methods. What one does not log is lost with its page, so only those that are known to log are relied on. */
#include "shim.h"

#include "access/htup_details.h"
#include "catalog/pg_am.h"
#include "optimizer/plancat.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/syscache.h"
#include "utils/varlena.h"

static get_relation_info_hook_type next_planning_hook;
static char *logging_methods;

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

void methods_init(void)
{
    DefineCustomStringVariable("tidemark.logging_access_methods", "Extensions' access methods that log all their changes.",
                               NULL, &logging_methods, "bloom, rum, hnsw, ivfflat", PGC_SUSET, GUC_LIST_INPUT, NULL, NULL,
                               NULL);
    next_planning_hook = get_relation_info_hook;
    get_relation_info_hook = pass_over_indexes;
}
