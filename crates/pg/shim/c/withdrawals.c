/*
 * A transaction that takes a right away ends only once no query node honours that right any more.
 *
 * It says where its commit record ends, and waits, without its locks, until the supervisor says that each query
 * node has the log up to there or has no lease. A statement counts by its kind, whether or not it changes
 * anything. So one that is repeated after a failover waits too.
 */
#include "pooling.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include "access/htup_details.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/dependency.h"
#include "catalog/objectaccess.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_class.h"
#include "catalog/pg_database.h"
#include "catalog/pg_policy.h"
#include "catalog/pg_proc.h"
#include "executor/executor.h"
#include "replication/walsender.h"
#include "storage/lock.h"
#include "storage/procsignal.h"
#include "tcop/tcopprot.h"
#include "utils/catcache.h"
#include "utils/lsyscache.h"
#include "utils/resowner.h"
#include "utils/syscache.h"
#include "utils/wait_event.h"

#define ALL_WAITERS PG_UINT32_MAX

static ExecutorCheckPerms_hook_type next_permissions_hook;
static object_access_hook_type next_access_hook;

static bool withdraws, drops_database, has_logged_mark;
static XLogRecPtr awaited;

/* A prepared transaction that withdraws holds this lock, since its locks outlast its session and a failover. */
static LOCKTAG prepared_tag(void)
{
    LOCKTAG tag;

    SET_LOCKTAG_OBJECT(tag, InvalidOid, AuthIdRelationId, InvalidOid, 0);
    return tag;
}

static bool some_prepared_transaction_withdraws(void)
{
    LOCKTAG tag = prepared_tag();
    int holders;

    GetLockConflicts(&tag, ExclusiveLock, &holders);
    return holders > 0;
}

static bool has_security_option(List *options)
{
    ListCell *cell;

    foreach (cell, options)
        if (strncmp(lfirst_node(DefElem, cell)->defname, "security_", strlen("security_")) == 0)
            return true;
    return false;
}

static bool alters_access(AlterTableStmt *statement)
{
    ListCell *cell;

    foreach (cell, statement->cmds) {
        AlterTableCmd *command = lfirst_node(AlterTableCmd, cell);
        AlterTableType type = command->subtype;

        if (type == AT_ChangeOwner || type == AT_EnableRowSecurity || type == AT_ForceRowSecurity ||
            type == AT_DetachPartition || type == AT_DetachPartitionFinalize || type == AT_DropInherit || sets_expression(type))
            return true;
        if ((type == AT_SetRelOptions || type == AT_ResetRelOptions) && has_security_option((List *) command->def))
            return true;
    }
    return false;
}

static bool gets_members(CreateRoleStmt *statement)
{
    ListCell *cell;

    foreach (cell, statement->options)
        if (strstr(lfirst_node(DefElem, cell)->defname, "members") != NULL)
            return true;
    return false;
}

static bool may_withdraw(Node *statement)
{
    switch (nodeTag(statement)) {
    case T_GrantStmt:
        return !((GrantStmt *) statement)->is_grant;
    case T_CreateRoleStmt:
        return gets_members((CreateRoleStmt *) statement);
    /* A new member comes under the role's restrictive policies. */
    case T_GrantRoleStmt:
    case T_AlterRoleStmt:
    case T_DropRoleStmt:
    case T_DropOwnedStmt:
    case T_ReassignOwnedStmt:
    case T_AlterOwnerStmt:
    case T_AlterDatabaseStmt:
    case T_AlterObjectSchemaStmt:
    case T_AlterPolicyStmt:
    case T_AlterFunctionStmt:
    /* A login to a node that is behind takes the stored settings from the same catalog as the roles. */
    case T_AlterRoleSetStmt:
    case T_AlterDatabaseSetStmt:
        return true;
    case T_CreatePolicyStmt:
        return !((CreatePolicyStmt *) statement)->permissive;
    /* A policy, a view or a function with its owner's rights may decide by any of these. */
    case T_CreateFunctionStmt:
        return ((CreateFunctionStmt *) statement)->replace;
    case T_DefineStmt:
        return ((DefineStmt *) statement)->replace;
    case T_RuleStmt:
        return ((RuleStmt *) statement)->event == CMD_SELECT;
    case T_RenameStmt:
        return ((RenameStmt *) statement)->renameType == OBJECT_ROLE;
    case T_AlterTableStmt:
        return alters_access((AlterTableStmt *) statement);
    case T_ViewStmt:
        return ((ViewStmt *) statement)->replace && ((ViewStmt *) statement)->view->relpersistence != RELPERSISTENCE_TEMP;
    case T_TransactionStmt:
        return ((TransactionStmt *) statement)->kind == TRANS_STMT_COMMIT_PREPARED &&
               some_prepared_transaction_withdraws();
    default:
        return false;
    }
}

void withdrawals_note_utility(Node *statement)
{
    withdraws |= may_withdraw(statement);
}

static bool has_grants(HeapTuple row, AttrNumber column)
{
    bool has_some = row != NULL && !heap_attisnull(row, column, NULL);

    if (row != NULL)
        ReleaseSysCache(row);
    return has_some;
}

static bool was_granted(Oid relation)
{
    bool was = has_grants(SearchSysCache1(RELOID, relation), Anum_pg_class_relacl);
    HeapTuple row;

    for (int number = 1; !was && (row = SearchSysCache2(ATTNUM, relation, number)) != NULL; number++)
        was = has_grants(row, Anum_pg_attribute_attacl);
    return was;
}

static bool is_definer(Oid function)
{
    HeapTuple row = SearchSysCache1(PROCOID, function);
    bool is = row != NULL && ((Form_pg_proc) GETSTRUCT(row))->prosecdef;

    if (row != NULL)
        ReleaseSysCache(row);
    return is;
}

static bool can_be_read(Oid relation)
{
    char kind = get_rel_relkind(relation);

    return (kind == RELKIND_RELATION || kind == RELKIND_PARTITIONED_TABLE || kind == RELKIND_VIEW || kind == RELKIND_MATVIEW) &&
           get_rel_persistence(relation) == RELPERSISTENCE_PERMANENT;
}

/* Of all who read a table without a grant, only these may not read it in the past once it is dropped. */
static bool some_role_reads_all(void)
{
    CatCList *members = SearchSysCacheList1(AUTHMEMROLEMEM, ObjectIdGetDatum(ROLE_PG_READ_ALL_DATA));
    bool has_some = members->n_members > 0;

    ReleaseSysCacheList(members);
    return has_some;
}

/* Grants go with what is dropped, also a column, and by whatever statement that cascades to it. */
static void on_object_access(ObjectAccessType access, Oid class, Oid object, int part, void *argument)
{
    if (next_access_hook)
        next_access_hook(access, class, object, part, argument);
    drops_database |= access == OAT_DROP && class == DatabaseRelationId;
    if (access == OAT_DROP && !withdraws && !(((ObjectAccessDrop *) argument)->dropflags & PERFORM_DELETION_INTERNAL))
        withdraws = drops_database || class == PolicyRelationId || (class == ProcedureRelationId && is_definer(object)) ||
                    (class == RelationRelationId && can_be_read(object) && (was_granted(object) || some_role_reads_all()));
}

/* For ALTER SYSTEM, which has no commit record, and must work when no transaction can get an id. */
void withdrawals_note_record(XLogRecPtr end)
{
    awaited = end;
}

/* A superuser can do the same by writing to the catalogs. The gate learns here too that a sequence is read. */
static bool on_permissions(PERMISSIONS_PARAMETERS)
{
    ListCell *cell;

    foreach (cell, range_table) {
        RangeTblEntry *entry = lfirst_node(RangeTblEntry, cell);

        withdraws |= entry->rtekind == RTE_RELATION && entry->relkind == RELKIND_RELATION &&
                     entry->relid < FirstNormalObjectId && (permissions_field(entry, requiredPerms) & (ACL_UPDATE | ACL_DELETE));
        if (entry->rtekind == RTE_RELATION && entry->relkind == RELKIND_SEQUENCE)
            gate_note_sequence();
    }
    return next_permissions_hook == NULL || next_permissions_hook(PERMISSIONS_ARGUMENTS);
}

/* DROP DATABASE first closes the database in place. */
static void log_mark_if_set(void)
{
    /* Deleting its row, which is the next step, gives it an id. A drop that is refused has none. */
    if (!drops_database || has_logged_mark || GetTopTransactionIdIfAny() == InvalidTransactionId)
        return;
    has_logged_mark = true;
    overwrites_announce();
}

/*
 * No hook follows the mark. But the drop's first sleep after it is for a checkpoint, with none of PostgreSQL's inner locks.
 *
 * That sleep is on a condition variable, and nothing inside it may use another: the backend would then be entered twice
 * in the list of waiters. On 18 a flush wakes the walsenders by one, so that is left to the next flush.
 */
void withdrawals_note_sleep(uint32 event)
{
    if (event == WAIT_EVENT_CHECKPOINT_START || event == WAIT_EVENT_CHECKPOINT_DONE) {
        const int senders = max_wal_senders;

        max_wal_senders = 0;
        log_mark_if_set();
        max_wal_senders = senders;
        WalSndWakeupRequest();
        pgstat_report_wait_start(event);
    }
}

static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    LOCKTAG tag = prepared_tag();

    if (!withdraws)
        return;
    if (event == XACT_EVENT_PRE_COMMIT) {
        /* Only a transaction with an id has a commit record. */
        if (!channel->read_only)
            GetTopTransactionId();
    } else if (event == XACT_EVENT_PRE_PREPARE) {
        LockAcquire(&tag, ShareLock, false, false);
    } else {
        if (event == XACT_EVENT_COMMIT && !channel->read_only)
            awaited = XactLastCommitEnd;
        if (event == XACT_EVENT_ABORT && drops_database) {
            log_mark_if_set();
            XactLastRecEnd = InvalidXLogRecPtr;
        }
        withdraws = drops_database = has_logged_mark = false;
    }
}

/* A cancel could only let the reply out early. A backend that is terminated says nothing more. */
static void on_release(ResourceReleasePhase phase, bool is_commit pg_attribute_unused(), bool is_top_level,
                       void *unused pg_attribute_unused())
{
    if (awaited == InvalidXLogRecPtr || phase != RESOURCE_RELEASE_AFTER_LOCKS || !is_top_level)
        return;
    ring_publish();
    raise_to(&channel->withdrawn, awaited);
    syscall(SYS_futex, &channel->withdrawn, FUTEX_WAKE_BITSET, INT_MAX, NULL, NULL, ALL_WAITERS);
    frames_say_parked();
    pgstat_report_wait_start(PG_WAIT_EXTENSION);
    for (uint64 known; (known = channel->withdrawals_known) < awaited && !ProcDiePending;) {
        exit_if_fenced();
        /* DROP DATABASE waits until every backend has closed its files. */
        ProcessProcSignalBarrier();
        wait_for_change(&channel->withdrawals_known, known, ALL_WAITERS);
    }
    pgstat_report_wait_end();
    if (channel->withdrawals_known < awaited) {
        whereToSendOutput = DestNone;
        ClientConnectionLost = true;
    }
    awaited = InvalidXLogRecPtr;
}

void withdrawals_init(void)
{
    next_permissions_hook = ExecutorCheckPerms_hook;
    ExecutorCheckPerms_hook = on_permissions;
    next_access_hook = object_access_hook;
    object_access_hook = on_object_access;
    RegisterXactCallback(on_transaction_event, NULL);
    RegisterResourceReleaseCallback(on_release, NULL);
}
