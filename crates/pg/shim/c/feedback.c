/* What a primary does for its read replicas: it keeps the rows that their snapshots need, and logs its locks for one that starts. */
#include "replica.h"

#include "access/xlog.h"
#include "storage/proc.h"
#include "storage/standby.h"

/* As a walsender does for its standby. */
static void hold_rows(TransactionId xmin)
{
    static bool has_joined;

    if (!has_joined && TransactionIdIsValid(xmin)) {
        has_joined = true;
        MyProc->statusFlags |= PROC_AFFECTS_ALL_HORIZONS;
        InitProcessPhase2();
    }
    if (has_joined)
        MyProc->xmin = xmin;
}

/* For the unpinner. */
void feedback_watch(void)
{
    const uint64 wanted = channel->lock_lists_wanted;

    hold_rows(channel->replicas_xmin);
    if (wanted == channel->lock_lists_logged || RecoveryInProgress())
        return;
    LogStandbySnapshot();
    ring_flush();
    channel->lock_lists_logged = wanted;
}
