/*
 * Keeps the PostgreSQL that answers a query node's catalog queries to the system catalogs.
 *
 * It has an old position's privileges and runs on the query node's machine. A user's operator, cast,
 * domain or overloaded name can make it call anything, so the text of a query cannot tell what is safe.
 */
#include "shim.h"

#include "access/htup_details.h"
#include "access/transam.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_language.h"
#include "catalog/pg_largeobject.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_statistic.h"
#include "catalog/pg_statistic_ext_data.h"
#include "catalog/pg_user_mapping.h"
#include "executor/executor.h"
#include "fmgr.h"
#include "utils/acl.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"

/* Volatile, but they have no effect and read no data. */
static const char *const HARMLESS[] = {
    "pg_database_size",  "pg_indexes_size", "pg_partition_ancestors", "pg_partition_tree",
    "pg_relation_size",  "pg_table_size",   "pg_tablespace_size",     "pg_total_relation_size",
    "pg_prepared_xact",  "set_config",      NULL,
};

static bool is_confined;
static object_access_hook_type next_access_hook;

static void pg_attribute_noreturn() refuse(const char *kind, const char *name)
{
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("%s %s in a query on the system catalogs is not supported on the analytic endpoint", kind, name));
}

static bool is_harmless(const char *name)
{
    for (const char *const *harmless = HARMLESS; *harmless; harmless++) {
        if (strcmp(*harmless, name) == 0)
            return true;
    }
    return false;
}

/* Whatever reads a file, runs a query of the caller's or has an effect is volatile. */
static void on_object_access(ObjectAccessType access, Oid class, Oid object, int part, void *argument)
{
    next_access_hook(access, class, object, part, argument);
    if (access != OAT_FUNCTION_EXECUTE)
        return;
    if (object >= FirstNormalObjectId ||
        (func_volatile(object) == PROVOLATILE_VOLATILE && !is_harmless(get_func_name(object))))
        refuse("function", get_func_name(object));
}

/*
 * The planner inlines functions, and calls them on statistics, without that hook. Compiled ones are
 * let through here, since a default's value is printed by its type's own function.
 */
static bool on_function_lookup(Oid function)
{
    HeapTuple row = function < FirstNormalObjectId ? NULL : SearchSysCache1(PROCOID, function);

    if (row) {
        Oid language = ((Form_pg_proc) GETSTRUCT(row))->prolang;

        ReleaseSysCache(row);
        if (language != ClanguageId && language != INTERNALlanguageId)
            refuse("function", get_func_name(function));
    }
    return false;
}

/* PostgreSQL's views show these to whoever had some privilege at the position. */
static bool holds_users_values(Oid relation)
{
    return relation >= FirstNormalObjectId || relation == StatisticRelationId ||
           relation == StatisticExtDataRelationId || relation == LargeObjectRelationId ||
           relation == UserMappingRelationId;
}

/* The role may have been a superuser then. So it reads only what every role may. */
static bool takes_a_privilege(Oid relation, AclMode required, Oid checked_as)
{
    return required != 0 && !OidIsValid(checked_as) && pg_class_aclcheck(relation, ACL_ID_PUBLIC, ACL_SELECT) != ACLCHECK_OK;
}

static bool on_relations(PERMISSIONS_PARAMETERS)
{
    ListCell *cell;

    foreach (cell, range_table) {
        RangeTblEntry *entry = lfirst(cell);

        if (names_relation(entry) &&
            (holds_users_values(entry->relid) ||
             takes_a_privilege(entry->relid, permissions_field(entry, requiredPerms), permissions_field(entry, checkAsUser))))
            refuse("table", get_rel_name(entry->relid));
    }
    return true;
}

void confinement_init(void)
{
    /*
     * Lets a query node answer from the catalogs without running users' code; it has no bearing on speed. Off, since
     * a primary must serve tables. Only a query node turns it on, for its own PostgreSQL. See journal/23.
     */
    DefineCustomBoolVariable("tidemark.catalogs_only", "Refuses users' tables and functions.", NULL, &is_confined,
                             false, PGC_POSTMASTER, GUC_NO_SHOW_ALL | GUC_DISALLOW_IN_AUTO_FILE, NULL, NULL, NULL);
    if (!is_confined)
        return;
    next_access_hook = object_access_hook;
    object_access_hook = on_object_access;
    needs_fmgr_hook = on_function_lookup;
    ExecutorCheckPerms_hook = on_relations;
}
