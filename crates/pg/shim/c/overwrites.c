/*
 * Says in the log that a row of the catalogs may have been overwritten in place, which no abort undoes and no commit
 * record announces. Readers of the log then take the catalogs for changed.
 *
 * A vacuum, an ANALYZE and the build of an index do that to a table's row in pg_class. Every backend then analyses its
 * prepared statements on that table anew, and a query node must know of it to answer theirs as PostgreSQL would.
 */
#include "shim.h"

#include "access/xact.h"
#include "access/xlog.h"
#include "access/xloginsert.h"
#include "catalog/pg_control.h"
#include "nodes/parsenodes.h"
#include "storage/proc.h"

static const char OVERWRITTEN_TAG[] = "tidemark.overwritten";

/* Of the transaction. */
static bool may_have_overwritten;

void overwrites_announce(void)
{
    if (channel->read_only || !XLogInsertAllowed())
        return;
    XLogBeginInsert();
    XLogRegisterData((char *) OVERWRITTEN_TAG, sizeof(OVERWRITTEN_TAG));
    XLogFlush(XLogInsert(RM_XLOG_ID, XLOG_NOOP));
    ring_publish();
}

/* The table can be read meanwhile, so others learn of it before the transaction ends. */
static bool admits_readers(Node *statement)
{
    return IsA(statement, VacuumStmt) || IsA(statement, IndexStmt) || IsA(statement, ReindexStmt);
}

void overwrites_note_utility(Node *statement)
{
    may_have_overwritten |= admits_readers(statement) || IsA(statement, AlterTableStmt) || IsA(statement, ClusterStmt) ||
                            IsA(statement, TruncateStmt) || IsA(statement, RefreshMatViewStmt);
}

void overwrites_note_utility_end(Node *statement, bool is_subcommand)
{
    if (admits_readers(statement) && !is_subcommand)
        overwrites_announce();
}

static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    const bool is_doubted = may_have_overwritten || MyBackendType == B_AUTOVAC_WORKER || (MyProc->statusFlags & PROC_IN_VACUUM);

    may_have_overwritten = false;
    if (is_doubted && (event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE) && XactLastRecEnd != InvalidXLogRecPtr) {
        overwrites_announce();
    } else if (is_doubted && event == XACT_EVENT_ABORT) {
        overwrites_announce();
        XactLastRecEnd = InvalidXLogRecPtr;
    }
}

void overwrites_init(void)
{
    RegisterXactCallback(on_transaction_event, NULL);
}
