/*
 * Drops the storage of relations and databases that were being made when an earlier primary died.
 *
 * Only a file of the boot can be one. Once the transactions from before the boot have ended, which the prepared
 * ones may not have, no later one can take up such a file unless the catalog gives it to some relation.
 * So one snapshot decides. A file that has been removed since the boot is left alone: its number may be in use again.
 */
#include "shim.h"

#include "access/heapam.h"
#include "access/table.h"
#include "access/xact.h"
#include "access/xloginsert.h"
#include "catalog/pg_database.h"
#include "catalog/pg_tablespace.h"
#include "catalog/storage.h"
#include "commands/dbcommands_xlog.h"
#include "postmaster/autovacuum.h"
#include "storage/proc.h"
#include "utils/builtins.h"
#include "utils/rel.h"
#include "utils/relmapper.h"
#include "utils/snapmgr.h"

typedef struct {
    Oid *sorted;
    int count;
} Numbers;

/* A column of all of a catalog's rows. It is read without an index, which might lack one. */
static Numbers read_column(Oid catalog, int column, Snapshot snapshot)
{
    Relation relation = table_open(catalog, AccessShareLock);
    TableScanDesc scan = table_beginscan(relation, snapshot, 0, NULL);
    StringInfoData numbers;
    bool is_null;

    initStringInfo(&numbers);
    for (HeapTuple row; (row = heap_getnext(scan, ForwardScanDirection)) != NULL;) {
        Oid number = DatumGetObjectId(heap_getattr(row, column, RelationGetDescr(relation), &is_null));

        appendBinaryStringInfo(&numbers, (char *) &number, sizeof(number));
    }
    table_endscan(scan);
    table_close(relation, AccessShareLock);
    qsort(numbers.data, numbers.len / sizeof(Oid), sizeof(Oid), oid_cmp);
    return (Numbers) {(Oid *) numbers.data, numbers.len / sizeof(Oid)};
}

static bool has(Numbers numbers, Oid number)
{
    return bsearch(&number, numbers.sorted, numbers.count, sizeof(Oid), oid_cmp) != NULL;
}

/* As DROP TABLE does: the commit's record lists them. */
static void drop_files(Oid database, Numbers known)
{
    bool is_shared = !OidIsValid(database);

    for (ListedPlaceholder *file = listed_from(database, 0); file != NULL && file->database == database; file = listed_after(file)) {
        RelationData relation = {
            .rd_node = {is_shared ? GLOBALTABLESPACE_OID : DEFAULTTABLESPACE_OID, database, file->number},
            .rd_backend = InvalidBackendId,
        };

        if (has(known, file->number) || OidIsValid(RelationMapFilenodeToOid(file->number, is_shared)) || !mark_listed(file, REMOVED))
            continue;
        GetTopTransactionId();
        RelationDropStorage(&relation);
        elog(LOG, "dropping the file %u/%u, which no relation has", database, file->number);
    }
}

/* As a CREATE DATABASE that fails does. Nobody can take its number until the directory is gone. */
static void drop_database(Oid database)
{
    xl_dbase_drop_rec record = {.db_id = database, .ntablespaces = 1};
    Oid tablespace = DEFAULTTABLESPACE_OID;

    elog(LOG, "dropping the directory %u, which no database has", database);
    XLogBeginInsert();
    XLogRegisterData((char *) &record, MinSizeOfDbaseDropRec);
    XLogRegisterData((char *) &tablespace, sizeof(tablespace));
    XLogFlush(XLogInsert(RM_DBASE_ID, XLOG_DBASE_DROP | XLR_SPECIAL_REL_UPDATE));
    rmtree(GetDatabasePath(database, tablespace), true);
}

static void sweep(Snapshot snapshot)
{
    Numbers files = read_column(RelationRelationId, Anum_pg_class_relfilenode, snapshot);
    Numbers databases = read_column(DatabaseRelationId, Anum_pg_database_oid, snapshot);

    drop_files(MyDatabaseId, files);
    drop_files(InvalidOid, files);
    for (ListedPlaceholder *first = listed_from(1, 0); first != NULL; first = listed_after_database(first))
        if (!has(databases, first->database) && first->database != MyDatabaseId && mark_listed(first, REMOVED))
            drop_database(first->database);
}

/* Once for each database and incarnation, even if it fails, so that it never keeps a vacuum from its work. */
void drop_orphans(void)
{
    ListedPlaceholder *first = listed_from(MyDatabaseId, 0);
    Snapshot snapshot;

    /* Not in a transaction that has written: it would go by its own changes, which may yet be undone. */
    if (channel->read_only || channel->forked || TransactionIdIsValid(GetTopTransactionIdIfAny()))
        return;
    if (first == NULL || first->database != MyDatabaseId || is_listed_with(first, SWEPT) ||
        TransactionIdFollows(ReadNextTransactionId(), ShmemVariableCache->xidWarnLimit))
        return;
    snapshot = RegisterSnapshot(GetLatestSnapshot());
    if (!TransactionIdPrecedes(snapshot->xmin, (TransactionId) channel->first_xid) && mark_listed(first, SWEPT))
        sweep(snapshot);
    UnregisterSnapshot(snapshot);
}

/* A vacuum's own transaction must take no id, but its worker has others. */
void drop_orphans_if_autovacuum(void)
{
    if (IsAutoVacuumWorkerProcess() && IsNormalProcessingMode() && !(MyProc->statusFlags & PROC_IN_VACUUM))
        drop_orphans();
}
