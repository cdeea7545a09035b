/*
 * Whether a compiled function is declared as its authors declared it.
 *
 * Without Landlock, only its volatility keeps a function from the machine's files, and a superuser can write any.
 * So the row store then takes the word of PostgreSQL's installation and of an extension's script, and no other.
 */
#include "shim.h"

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/transam.h"
#include "catalog/dependency.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_init_privs.h"
#include "catalog/pg_proc.h"
#include "storage/fd.h"
#include "utils/fmgroids.h"
#include "utils/rel.h"

/* A row of pg_proc: its oid, thirteen other columns, and provolatile. */
#define FUNCTION_ROW "insert ( %u %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %c"

static bool came_volatile[FirstGenbkiObjectId];

/* From the file that initdb makes the catalogs of. It has pg_proc first. */
void declarations_load(void)
{
    char path[MAXPGPATH], volatility, *line = NULL;
    size_t room = 0;
    FILE *file;
    Oid function;

    get_share_path(my_exec_path, path);
    strlcat(path, "/postgres.bki", sizeof(path));
    if ((file = AllocateFile(path, "r")) == NULL)
        elog(FATAL, "cannot read %s, which the row store needs on a kernel without Landlock: %m", path);
    while (getline(&line, &room, file) >= 0 && strcmp(line, "close pg_proc\n") != 0) {
        if (sscanf(line, FUNCTION_ROW, &function, &volatility) == 2 && function < lengthof(came_volatile))
            came_volatile[function] = volatility == PROVOLATILE_VOLATILE;
    }
    free(line);
    FreeFile(file);
    if (!came_volatile[F_PG_READ_FILE_TEXT])
        elog(FATAL, "cannot tell from %s which functions are volatile", path);
}

/* False for all until they are loaded. */
bool declarations_came_volatile(Oid builtin)
{
    return builtin < lengthof(came_volatile) && came_volatile[builtin];
}

/* Copies of the rows whose index begins with these oids. `second` is invalid if there is only one. */
static List *rows_of(Oid catalog, Oid index, AttrNumber first_column, Oid first, AttrNumber second_column, Oid second)
{
    Relation relation = table_open(catalog, AccessShareLock);
    ScanKeyData keys[2];
    SysScanDesc scan;
    List *rows = NIL;

    ScanKeyInit(&keys[0], first_column, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(first));
    ScanKeyInit(&keys[1], second_column, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(second));
    scan = systable_beginscan(relation, index, true, NULL, OidIsValid(second) ? 2 : 1, keys);
    for (HeapTuple row; (row = systable_getnext(scan)) != NULL;)
        rows = lappend(rows, heap_copytuple(row));
    systable_endscan(scan);
    table_close(relation, AccessShareLock);
    return rows;
}

static bool were_written_together(HeapTuple one, HeapTuple other)
{
    return HeapTupleHeaderGetRawXmin(one->t_data) == HeapTupleHeaderGetRawXmin(other->t_data);
}

/* Whether it is a member of an extension, and its row is from that one's creation or last update. */
bool declarations_is_extensions(HeapTuple function)
{
    Oid oid = ((Form_pg_proc) GETSTRUCT(function))->oid;
    ListCell *cell;

    foreach (cell, rows_of(DependRelationId, DependDependerIndexId, Anum_pg_depend_classid, ProcedureRelationId,
                           Anum_pg_depend_objid, oid)) {
        Form_pg_depend link = (Form_pg_depend) GETSTRUCT((HeapTuple) lfirst(cell));
        List *extension;

        if (link->deptype != DEPENDENCY_EXTENSION)
            continue;
        extension = rows_of(ExtensionRelationId, ExtensionOidIndexId, Anum_pg_extension_oid, link->refobjid, 0, InvalidOid);
        if (were_written_together(function, lfirst(cell)) || (extension && were_written_together(function, linitial(extension))))
            return true;
        /* A GRANT on all functions writes the row too. That passes, unless the extension saw a need to restrict it. */
        return !heap_attisnull(function, Anum_pg_proc_proacl, NULL) &&
               rows_of(InitPrivsRelationId, InitPrivsObjIndexId, Anum_pg_init_privs_objoid, oid, Anum_pg_init_privs_classoid,
                       ProcedureRelationId) == NIL;
    }
    return false;
}
