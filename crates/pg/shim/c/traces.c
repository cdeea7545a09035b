/*
 * The last statement of each pooled session that has left its backend, for its row in pg_stat_activity.
 *
 * It is copied from the backend's status when another session moves in, or the backend ends.
 */
#include "pooling.h"

#include "storage/spin.h"
#include "utils/backend_status.h"

/* A session may have any slot of one set. In a full set, the oldest trace makes room. */
#define SETS 16384
#define SET_SLOTS 4

typedef struct {
    slock_t lock;
    Trace slots[SET_SLOTS];
} Set;

static Set *sets;

void traces_init(void)
{
    sets = map_zeros(SETS * sizeof(Set));
}

/* For the session that has been in this backend `since` then. */
void traces_leave(int32 id, TimestampTz since)
{
    const PgBackendStatus *status = MyBEEntry;
    Set *set = &sets[id % SETS];
    Trace *slot = set->slots;

    /* Otherwise the statement is an earlier session's. */
    if (status->st_activity_start_timestamp < since)
        return;
    SpinLockAcquire(&set->lock);
    for (int i = 1; i < SET_SLOTS && slot->id != id; i++) {
        if (set->slots[i].id == id || set->slots[i].since < slot->since)
            slot = &set->slots[i];
    }
    if (slot->id != id || slot->since < since) {
        slot->id = id;
        slot->role = status->st_userid;
        slot->since = since;
        slot->query_start = status->st_activity_start_timestamp;
        strlcpy(slot->query, status->st_activity_raw, sizeof(slot->query));
    }
    SpinLockRelease(&set->lock);
}

/* The role is compared too, since an id may be given out again. */
bool traces_find(const ListedSession *session, Trace *trace)
{
    Set *set = &sets[session->id % SETS];
    bool is_found = false;

    SpinLockAcquire(&set->lock);
    for (int i = 0; i < SET_SLOTS && !is_found; i++) {
        is_found = set->slots[i].id == session->id && set->slots[i].role == session->role;
        if (is_found)
            *trace = set->slots[i];
    }
    SpinLockRelease(&set->lock);
    return is_found;
}
