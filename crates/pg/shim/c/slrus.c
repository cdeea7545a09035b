/*
 * Gives 15 larger caches of subtransactions and multixacts. Unlike 18, it has no settings for them.
 *
 * While a transaction with over 64 subtransactions is open, everyone looks up the writer of each row that is newer
 * than it. 15's own cache covers 65,000 transactions, and each miss stops all other lookups twice. It searches
 * from the first slot on, and takes the first that is empty. So pages that nobody needs are evicted early, and
 * a search is only as long as the oldest transaction makes it. See journal 321.
 */
#include "shim.h"

#include "access/multixact.h"
#include "access/slru.h"
#include "access/subtrans.h"
#include "access/xlog.h"
#include "storage/ipc.h"
#include "storage/procarray.h"
#include "storage/shmem.h"

#if IS_18

void slrus_init(void)
{
}

void slrus_watch(void)
{
}

#else

#define XIDS_PER_PAGE (BLCKSZ / sizeof(TransactionId))

static const struct {
    const char *name;
    int own_pages, pages;
} CACHES[] = {
    {"Subtrans", NUM_SUBTRANS_BUFFERS, 1024},
    {"MultiXactOffset", NUM_MULTIXACTOFFSET_BUFFERS, 64},
    {"MultiXactMember", NUM_MULTIXACTMEMBER_BUFFERS, 128},
};

static SlruCtlData subtransactions = {.sync_handler = SYNC_HANDLER_NONE, .Dir = "pg_subtrans"};

static shmem_request_hook_type next_request_hook;
static shmem_startup_hook_type next_startup_hook;

static void request_memory(void)
{
    if (next_request_hook)
        next_request_hook();
    for (size_t i = 0; i < lengthof(CACHES); i++)
        RequestAddinShmemSpace(SimpleLruShmemSize(CACHES[i].pages, 0));
}

/* Nothing has used the cache yet, and all who will find its size and its pages in this one header. */
static void enlarge(const char *name, int own_pages, int pages)
{
    bool is_found;
    SlruShared header = ShmemInitStruct(name, SimpleLruShmemSize(own_pages, 0), &is_found);
    SlruCtlData larger;

    if (!is_found || header->num_slots != own_pages)
        elog(FATAL, "this PostgreSQL keeps its cache %s where Tidemark cannot see it", name);
    SimpleLruInit(&larger, psprintf("tidemark %s", name), pages, 0, header->ControlLock, "", header->buffer_locks[0].lock.tranche,
                  SYNC_HANDLER_NONE);
    larger.shared->slru_stats_idx = header->slru_stats_idx;
    *header = *larger.shared;
    if (header->ControlLock == SubtransSLRULock)
        subtransactions.shared = header;
}

static void enlarge_all(void)
{
    if (next_startup_hook)
        next_startup_hook();
    for (size_t i = 0; i < lengthof(CACHES); i++)
        enlarge(CACHES[i].name, CACHES[i].own_pages, CACHES[i].pages);
}

/* Evicts as PostgreSQL does, so a page that is needed after all is read again. */
void slrus_watch(void)
{
    static int page_at_last_look;
    SlruShared cache = subtransactions.shared;
    TransactionId oldest;

    if (cache->latest_page_number == page_at_last_look || RecoveryInProgress())
        return;
    page_at_last_look = cache->latest_page_number;
    oldest = GetOldestTransactionIdConsideredRunning();
    LWLockAcquire(cache->ControlLock, LW_EXCLUSIVE);
    for (int slot = 0; slot < cache->num_slots; slot++) {
        const int page = cache->page_number[slot];

        if (cache->page_status[slot] != SLRU_PAGE_VALID || page == cache->latest_page_number ||
            !TransactionIdPrecedes((page + 1) * XIDS_PER_PAGE - 1, oldest))
            continue;
        /* It lets go of the lock while it writes. */
        SimpleLruWritePage(&subtransactions, slot);
        if (cache->page_number[slot] == page && cache->page_status[slot] == SLRU_PAGE_VALID && !cache->page_dirty[slot])
            cache->page_status[slot] = SLRU_PAGE_EMPTY;
    }
    LWLockRelease(cache->ControlLock);
}

void slrus_init(void)
{
    if (channel->read_only)
        return;
    next_request_hook = shmem_request_hook;
    shmem_request_hook = request_memory;
    next_startup_hook = shmem_startup_hook;
    shmem_startup_hook = enlarge_all;
}

#endif
