/* What a primary does for its read replicas: it keeps the rows that their snapshots need, and logs its locks for one that starts. */
#include "replica.h"

#include "access/xlog.h"
#include "storage/standby.h"

/* For the unpinner. */
void feedback_watch(void)
{
    const uint64 wanted = channel->lock_lists_wanted;

    horizon_hold_for_replicas(channel->replicas_xmin);
    if (wanted == channel->lock_lists_logged || RecoveryInProgress())
        return;
    LogStandbySnapshot();
    ring_flush();
    channel->lock_lists_logged = wanted;
}
