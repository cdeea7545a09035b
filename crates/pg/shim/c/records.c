/* The records for which a read replica must do more, or less, than a stock standby. */
#include "replica.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "access/twophase.h"
#include "access/xact.h"
#include "access/xlog_internal.h"
#include "catalog/pg_control.h"
#include "replication/origin.h"
#include "storage/lock.h"
#include "storage/procarray.h"
#include "storage/standby.h"

/* PostgreSQL would read the record again at a checkpoint, and there is no log to read it from. So it gets its file at once. */
static void prepare(XLogReaderState *reader)
{
    char *state = XLogRecGetData(reader), path[MAXPGPATH];
    const ssize_t length = XLogRecGetDataLen(reader);
    const TransactionId id = ((xl_xact_prepare *) state)->xid;
    const FullTransactionId next = ReadNextFullTransactionId();
    pg_crc32c sum;
    int file;

    INIT_CRC32C(sum);
    COMP_CRC32C(sum, state, length);
    FIN_CRC32C(sum);
    if (IS_18)
        snprintf(path, sizeof(path), "pg_twophase/%08X%08X", EpochFromFullTransactionId(next) - (id > XidFromFullTransactionId(next)), id);
    else
        snprintf(path, sizeof(path), "pg_twophase/%08X", id);
    file = open(path, O_WRONLY | O_CREAT | O_TRUNC, S_IRUSR | S_IWUSR);
    if (file < 0 || write(file, state, length) != length || write(file, &sum, sizeof(sum)) != sizeof(sum) || close(file) < 0)
        end_incarnation("it cannot save a prepared transaction");
    LWLockAcquire(TwoPhaseStateLock, LW_EXCLUSIVE);
    PrepareRedoAdd(state, InvalidXLogRecPtr, InvalidXLogRecPtr, InvalidRepOriginId);
    LWLockRelease(TwoPhaseStateLock);
}

/* A boot aborts the transactions that were lost behind a prepared one, and does not know which of them had locks. */
static void release_locks_of_aborted(XLogReaderState *reader)
{
    xl_xact_parsed_abort parsed;

    ParseAbortRecord(XLogRecGetInfo(reader), (xl_xact_abort *) XLogRecGetData(reader), &parsed);
    if (!(parsed.xinfo & XACT_XINFO_HAS_AE_LOCKS) && TransactionIdIsValid(XLogRecGetXid(reader)))
        StandbyReleaseLockTree(XLogRecGetXid(reader), parsed.nsubxacts, parsed.subxacts);
}

/* A boot skips ids. They would be taken for running when the next is seen, and hold every snapshot back. */
static void pass_skipped_ids(XLogReaderState *reader)
{
    CheckPoint checkpoint;
    TransactionId last;

    memcpy(&checkpoint, XLogRecGetData(reader), sizeof(checkpoint));
    last = XidFromFullTransactionId(checkpoint.nextXid);
    TransactionIdRetreat(last);
    RecordKnownAssignedTransactionIds(last);
}

/* PostgreSQL would pause for ever if the primary has more of anything. The next boot has as much. Senders have no ids and no locks. */
static void heed_limits(xl_parameter_change *limits)
{
    if (limits->MaxConnections > MaxConnections || limits->max_worker_processes > max_worker_processes ||
        limits->max_prepared_xacts > max_prepared_xacts || limits->max_locks_per_xact > max_locks_per_xact)
        end_incarnation("the primary now has higher limits");
    limits->max_wal_senders = 0;
}

static void prepare_for_xlog(XLogReaderState *reader)
{
    switch (XLogRecGetInfo(reader) & ~XLR_INFO_MASK) {
    case XLOG_CHECKPOINT_SHUTDOWN:
        pass_skipped_ids(reader);
        break;
    case XLOG_PARAMETER_CHANGE:
        heed_limits((xl_parameter_change *) XLogRecGetData(reader));
        break;
    case XLOG_NOOP:
        reloads_follow(XLogRecGetData(reader), XLogRecGetDataLen(reader));
        break;
    }
}

void records_redo(XLogReaderState *reader, void (*stock)(XLogReaderState *))
{
    const bool is_of_transaction = XLogRecGetRmid(reader) == RM_XACT_ID;
    const uint8 operation = XLogRecGetInfo(reader) & XLOG_XACT_OPMASK;

    if (XLogRecGetRmid(reader) == RM_XLOG_ID)
        prepare_for_xlog(reader);
    (is_of_transaction && operation == XLOG_XACT_PREPARE ? prepare : stock)(reader);
    if (is_of_transaction && operation == XLOG_XACT_ABORT)
        release_locks_of_aborted(reader);
}
