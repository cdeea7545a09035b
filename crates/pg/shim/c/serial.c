/*
 * Tells the log which positions are safe for a serializable reader that PostgreSQL knows nothing of.
 * README.md, "Why a position that is called safe is", has the argument.
 */
#include "shim.h"

#include "access/twophase.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "access/xloginsert.h"
#include "catalog/pg_control.h"
#include "storage/fd.h"
#include "storage/ipc.h"
#include "storage/predicate.h"
#include "storage/predicate_internals.h"
#include "storage/shmem.h"
#include "utils/resowner.h"
#include "utils/snapmgr.h"

/* The pageservers know the records by these. The second is followed by two positions. */
static const char CONTESTED_TAG[] = "tidemark.contested";
static const char SAFE_TAG[] = "tidemark.safe";

#define UNTIL_CONTESTED PG_UINT64_MAX

/* Positions between which no serializable transaction commits. */
typedef struct {
    XLogRecPtr first, last;
} Gap;

/* Changed only under SerializableXactHashLock. */
static struct {
    atomic_bool is_contested; /* as the log has it */
    atomic_bool may_have_prepared;
    int committers;
    bool has_candidate;
    Gap candidate;
    SerCommitSeqNo commits_before; /* PostgreSQL's count when the candidate began */
    TransactionId exported_xmin;   /* a snapshot that is no newer may be older than its transaction */
} *shared;

static shmem_startup_hook_type next_startup_hook;
static PredXactList all;
static bool is_committer, has_ended;

static XLogRecPtr log_record(const char *tag, Gap *gap)
{
    XLogBeginInsert();
    XLogRegisterData((char *) tag, strlen(tag) + 1);
    if (gap != NULL)
        XLogRegisterData((char *) gap, sizeof(*gap));
    return XLogInsert(RM_XLOG_ID, XLOG_NOOP);
}

static bool any_running_writer(bool (*matches)(SERIALIZABLEXACT *))
{
    for (SHM_QUEUE *head = (SHM_QUEUE *) &all->activeList, *link = head->next; link != head; link = link->next) {
        SERIALIZABLEXACT *each = serializable_at(link);

        if (!(each->flags & (SXACT_FLAG_COMMITTED | SXACT_FLAG_ROLLED_BACK | SXACT_FLAG_READ_ONLY)) && matches(each))
            return true;
    }
    return false;
}

static bool is_prepared(SERIALIZABLEXACT *writer)
{
    return writer->pid == 0;
}

static bool began_before_candidate(SERIALIZABLEXACT *writer)
{
    return writer->SeqNo.lastCommitBeforeSnapshot < shared->commits_before ||
           (TransactionIdIsValid(shared->exported_xmin) && TransactionIdPrecedesOrEquals(writer->xmin, shared->exported_xmin));
}

/* Whether it has read past the changes of one that committed before the candidate, and so must come first. */
static bool spoils_candidate(SERIALIZABLEXACT *own)
{
    for (SHM_QUEUE *head = (SHM_QUEUE *) &own->outConflicts, *link = head->next; link != head; link = link->next)
        if (((RWConflict) ((char *) link - offsetof(RWConflictData, outLink)))->sxactIn->prepareSeqNo <= shared->commits_before)
            return true;
    return own->flags & SXACT_FLAG_SUMMARY_CONFLICT_OUT;
}

static void before_commit(bool prepares)
{
    if (!shared->is_contested)
        log_record(CONTESTED_TAG, NULL);
    shared->is_contested = is_committer = true;
    shared->committers++;
    if (shared->candidate.last == UNTIL_CONTESTED)
        shared->candidate.last = GetXLogInsertRecPtr();
    /* Nothing shows its conflicts when it commits. */
    if (prepares) {
        shared->has_candidate = false;
        shared->may_have_prepared = true;
    }
}

/* PostgreSQL still counts it as running, so no candidate that it could spoil has been logged. */
static void before_release(SERIALIZABLEXACT *own, bool has_committed)
{
    if (is_committer && has_committed && spoils_candidate(own))
        shared->has_candidate = false;
    if (shared->is_contested && XactHasExportedSnapshots() && TransactionIdFollows(own->xmin, shared->exported_xmin))
        shared->exported_xmin = own->xmin;
}

/* Logs what has become safe, and gives the end of the last record, if any. */
static XLogRecPtr log_safe_gaps(void)
{
    XLogRecPtr end = InvalidXLogRecPtr;

    while (shared->is_contested) {
        if (!shared->has_candidate) {
            if (shared->committers > 0 || (shared->may_have_prepared && any_running_writer(is_prepared)))
                break;
            shared->may_have_prepared = false;
            shared->has_candidate = true;
            shared->candidate = (Gap) {GetXLogInsertRecPtr(), UNTIL_CONTESTED};
            shared->commits_before = all->LastSxactCommitSeqNo;
        }
        if (any_running_writer(began_before_candidate))
            break;
        end = log_record(SAFE_TAG, &shared->candidate);
        shared->has_candidate = false;
        shared->exported_xmin = InvalidTransactionId;
        shared->is_contested = shared->candidate.last != UNTIL_CONTESTED;
    }
    return end;
}

static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    SERIALIZABLEXACT *own = ShareSerializableXact();
    bool is_writer = own != InvalidSerializableXact && !(own->flags & SXACT_FLAG_READ_ONLY);
    bool commits = (event == XACT_EVENT_PRE_COMMIT || event == XACT_EVENT_PRE_PREPARE) &&
                   TransactionIdIsValid(GetTopTransactionIdIfAny());
    bool ends = event == XACT_EVENT_COMMIT || event == XACT_EVENT_PREPARE || event == XACT_EVENT_ABORT;

    /* Any transaction may have been a COMMIT PREPARED. */
    has_ended = ends && (is_writer || is_committer || (shared->may_have_prepared && !RecoveryInProgress()));
    if (!is_writer || !(commits || (ends && (is_committer || XactHasExportedSnapshots()))))
        return;
    LWLockAcquire(SerializableXactHashLock, LW_EXCLUSIVE);
    if (commits)
        before_commit(event == XACT_EVENT_PRE_PREPARE);
    else
        before_release(own, event == XACT_EVENT_COMMIT);
    LWLockRelease(SerializableXactHashLock);
}

/* The first call after PostgreSQL has ceased to count the transaction as running. */
static void on_release(ResourceReleasePhase phase, bool is_commit pg_attribute_unused(), bool is_top_level,
                       void *unused pg_attribute_unused())
{
    XLogRecPtr end;

    if (!has_ended || phase != RESOURCE_RELEASE_AFTER_LOCKS || !is_top_level)
        return;
    has_ended = false;
    if (!shared->is_contested)
        return;
    LWLockAcquire(SerializableXactHashLock, LW_EXCLUSIVE);
    shared->committers -= is_committer;
    is_committer = false;
    end = log_safe_gaps();
    LWLockRelease(SerializableXactHashLock);
    if (end != InvalidXLogRecPtr) {
        XLogFlush(end);
        XactLastRecEnd = InvalidXLogRecPtr; /* or the next transaction would take the record for its own */
    }
}

/* The pageservers go by the same rule: a boot is contested if it inherits prepared transactions. */
static bool boots_with_prepared(void)
{
    DIR *directory = AllocateDir("pg_twophase");
    bool has_any = false;

    for (struct dirent *entry; (entry = ReadDir(directory, "pg_twophase")) != NULL;)
        has_any |= entry->d_name[0] != '.';
    FreeDir(directory);
    return has_any;
}

/* It is found only by its exact size, which in 18 includes ten entries for each transaction that can run. */
static void find_list(void)
{
    Size entries = IS_18 ? 10 * (MaxBackends + max_prepared_xacts) : 0;
    bool is_found;

    if (next_startup_hook)
        next_startup_hook();
    all = ShmemInitStruct("PredXactList", PredXactListDataSize + entries * sizeof(SERIALIZABLEXACT), &is_found);
    if (!is_found)
        elog(FATAL, "cannot find the list of serializable transactions");
}

void serial_init(void)
{
    next_startup_hook = shmem_startup_hook;
    shmem_startup_hook = find_list;
    shared = map_zeros(sizeof(*shared));
    shared->is_contested = shared->may_have_prepared = boots_with_prepared();
    RegisterXactCallback(on_transaction_event, NULL);
    RegisterResourceReleaseCallback(on_release, NULL);
}
