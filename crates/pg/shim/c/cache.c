/*
 * The bounded cache of pages on local disk, shared by all of PostgreSQL's processes.
 *
 * It is one file of page-sized slots and a hash table, cut into partitions that each have their
 * own lock, slots and share of the bound. README.md explains when a page may be evicted.
 *
 * It begins with the pages that the supervisor held while it waited to be elected. Those are
 * *inherited*: they are read from the supervisor's file in memory until they have been moved.
 */
#include "shim.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "common/hashfn.h"
#include "port/pg_bitutils.h"
#include "port/pg_crc32c.h"
#include "storage/bufpage.h"
#include "storage/ipc.h"
#include "storage/lwlock.h"

#define TRANCHE "tidemark_cache"
#define PARTITIONS_MAX 1024
#define PARTITION_PAGES_MIN 64

/* Pinned pages may exceed the bound by this much, 1 TB. Unused slots take no memory or disk. */
#define EXTRA_SLOTS (1u << 27)
#define BUCKETS_MIN (1u << 20)

/* How many pages are unpinned or trimmed under one hold of a lock. */
#define BATCH_PAGES 32

/* About how many of the held pages are looked at again in one epoch. */
#define REVIEWED_PAGES 8192

/* A look-up costs as much as walking past about so many slots. A walk also drops all fetches in flight. */
#define SLOTS_PER_LOOKUP 16
#define WALK_PAGES_MIN 16384

/* Slot 0 is never used, so that zeroed memory is an empty cache. */
typedef uint32 SlotNumber;

typedef enum {
    EVICTABLE, /* the pageservers can give it back */
    WRITTEN,   /* waits for its epoch to end, and the log to be flushed */
    HELD,      /* has a pin that has outlasted its epoch */
    KEPT,      /* exists nowhere else */
    SPARE,     /* unused, and still on disk */
    HOLE,      /* unused, and given back to the file system */
    QUEUES
} QueueName;

typedef struct {
    PageKey key;
    uint64 epoch;
    XLogRecPtr logged_through;
    SlotNumber next_in_bucket;
    SlotNumber older, newer;
    pg_crc32c checksum;
    /* If the page is inherited, its place in that file, counted from 1. */
    uint32 inherited;
    Pin pin;
    uint8 queue;
    /* Then the slot's room on the disk has something else. */
    bool is_zeros;
    _Atomic bool recently_read;
} Slot;

typedef struct {
    SlotNumber oldest, newest;
    uint32 length;
} Queue;

typedef struct {
    _Alignas(64) Queue queues[QUEUES];
    uint32 slots_made;
    /* Counts as a change of each of its buckets' versions. */
    uint32 walks;
} Partition;

typedef struct {
    SlotNumber first;
    /* Grows when a page of this bucket is written or forgotten, which outdates fetches in flight. */
    uint32 version;
} Bucket;

static struct {
    _Atomic uint64 epoch;
    _Atomic bool epoch_has_work;
    _Atomic uint64 evicted_through;
    /* No slot from this on is inherited. */
    SlotNumber inherited_end;
    Partition partitions[PARTITIONS_MAX];
} *cache;

static Bucket *buckets;
static Slot *slots;
static LWLockPadded *locks;
static uint32 bucket_count, slot_count, partition_count, partition_pages_max;
static int cache_fd;

static shmem_request_hook_type next_request_hook;
static shmem_startup_hook_type next_startup_hook;

/* Both counts are powers of two, so a bucket lies in one partition, as a slot does. */
static Partition *partition_of(uint32 bucket_or_slot)
{
    return &cache->partitions[bucket_or_slot % partition_count];
}

static LWLock *lock_of(uint32 bucket_or_slot)
{
    return &locks[bucket_or_slot % partition_count].lock;
}

static uint32 bucket_of(PageKey key)
{
    return hash_bytes((const unsigned char *) &key, sizeof(key)) % bucket_count;
}

static uint32 version_of(uint32 bucket)
{
    return buckets[bucket].version + partition_of(bucket)->walks;
}

static off_t offset_of(SlotNumber slot)
{
    return (off_t) slot * BLCKSZ;
}

static off_t inherited_offset_of(SlotNumber slot)
{
    return (off_t) (slots[slot].inherited - 1) * BLCKSZ;
}

static pg_crc32c checksum_of(const char *page)
{
    pg_crc32c checksum;

    INIT_CRC32C(checksum);
    COMP_CRC32C(checksum, page, BLCKSZ);
    return checksum;
}

static uint32 pinned_pages(const Partition *partition)
{
    return partition->queues[WRITTEN].length + partition->queues[HELD].length + partition->queues[KEPT].length;
}

static uint32 cached_pages(const Partition *partition)
{
    return partition->queues[EVICTABLE].length + pinned_pages(partition);
}

/* Pinned pages leave a quarter of the bound to the others, or read-ahead would evict itself. */
static bool lacks_room(const Partition *partition, uint32 pages_to_add)
{
    return cached_pages(partition) + pages_to_add > partition_pages_max &&
           partition->queues[EVICTABLE].length > partition_pages_max / 4;
}

static void enqueue(SlotNumber slot, QueueName name)
{
    Queue *queue = &partition_of(slot)->queues[name];

    slots[slot].queue = name;
    slots[slot].older = queue->newest;
    slots[slot].newer = 0;
    *(queue->newest ? &slots[queue->newest].newer : &queue->oldest) = slot;
    queue->newest = slot;
    queue->length++;
}

static void move_to(SlotNumber slot, QueueName name)
{
    Queue *queue = &partition_of(slot)->queues[slots[slot].queue];
    SlotNumber older = slots[slot].older, newer = slots[slot].newer;

    *(older ? &slots[older].newer : &queue->oldest) = newer;
    *(newer ? &slots[newer].older : &queue->newest) = older;
    queue->length--;
    enqueue(slot, name);
}

/* The link that points to the key's slot, or the empty one at the end of its bucket. */
static SlotNumber *link_to(uint32 bucket, PageKey key)
{
    SlotNumber *link = &buckets[bucket].first;

    while (*link && memcmp(&slots[*link].key, &key, sizeof(key)) != 0)
        link = &slots[*link].next_in_bucket;
    return link;
}

static void release(SlotNumber slot)
{
    raise_to(&cache->evicted_through, slots[slot].logged_through);
    *link_to(bucket_of(slots[slot].key), slots[slot].key) = slots[slot].next_in_bucket;
    if (slots[slot].inherited)
        fallocate(HELD_PAGES_FD, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, inherited_offset_of(slot), BLCKSZ);
    move_to(slot, slots[slot].inherited ? HOLE : SPARE);
    slots[slot].inherited = 0;
}

/* The oldest evictable page goes, but one that was read since its last turn gets another. */
static void evict_one(Partition *partition)
{
    SlotNumber slot;

    while (slot = partition->queues[EVICTABLE].oldest, atomic_exchange(&slots[slot].recently_read, false))
        move_to(slot, EVICTABLE);
    release(slot);
}

/* The bound may be more than the disk has left. */
static bool must_not_grow(const Partition *partition)
{
    return partition->queues[SPARE].length == 0 && partition->queues[EVICTABLE].length > PARTITION_PAGES_MIN / 4 &&
           disk_is_short(2);
}

static uint64 first_unmade(uint32 bucket)
{
    return (uint64) (partition_of(bucket)->slots_made + 1) * partition_count + bucket % partition_count;
}

/* A slot in the SPARE queue, or 0 if there can be no more. */
static SlotNumber find_spare(uint32 bucket, bool *is_hole)
{
    Partition *partition = partition_of(bucket);
    uint64 unmade = first_unmade(bucket);

    if (lacks_room(partition, 1))
        evict_one(partition);
    /* An inherited page leaves no room on the disk. */
    while (must_not_grow(partition))
        evict_one(partition);
    if ((*is_hole = partition->queues[SPARE].length == 0)) {
        if (partition->queues[HOLE].length > 0) {
            move_to(partition->queues[HOLE].oldest, SPARE);
        } else if (unmade < slot_count) {
            partition->slots_made++;
            enqueue(unmade, SPARE);
        }
    }
    return partition->queues[SPARE].newest;
}

static void add_to_bucket(uint32 bucket, PageKey key, SlotNumber slot)
{
    slots[slot].key = key;
    slots[slot].logged_through = InvalidXLogRecPtr;
    slots[slot].recently_read = false;
    slots[slot].next_in_bucket = buckets[bucket].first;
    buckets[bucket].first = slot;
}

/* Puts the page in its slot, or in a new one that the caller must move out of SPARE. 0 on failure. */
static SlotNumber store(uint32 bucket, PageKey key, const char *page)
{
    SlotNumber slot = *link_to(bucket, key);
    bool is_new = slot == 0 || slots[slot].inherited, is_hole = false;

    if (is_new && slot != 0)
        release(slot);
    errno = ENOSPC;
    if (is_new)
        slot = find_spare(bucket, &is_hole);
    if (slot == 0)
        return 0;
    /* A relation grows by pages of zeros, under a lock. They are written only to take room for what will follow. */
    slots[slot].is_zeros = !is_hole && page[0] == 0 && memcmp(page, page + 1, BLCKSZ - 1) == 0;
    if (!slots[slot].is_zeros) {
        if (REAL(pwrite)(cache_fd, page, BLCKSZ, offset_of(slot)) != BLCKSZ)
            return 0;
        slots[slot].checksum = checksum_of(page);
    }
    if (is_new)
        add_to_bucket(bucket, key, slot);
    return slot;
}

/* A damaged page is fetched again. If it exists nowhere else, the incarnation has to end. */
static void discard_damaged(uint32 bucket, PageKey key)
{
    SlotNumber slot;

    LWLockAcquire(lock_of(bucket), LW_EXCLUSIVE);
    slot = *link_to(bucket, key);
    if (slot != 0) {
        elog(LOG, "block %u of relation file %u/%u is damaged in %s", key.block, key.database, key.number, CACHE_FILE);
        if (slots[slot].queue != EVICTABLE)
            end_incarnation("that page exists nowhere else");
        release(slot);
    }
    LWLockRelease(lock_of(bucket));
}

static bool read_slot(SlotNumber slot, char *page)
{
    if (slots[slot].inherited)
        return REAL(pread)(HELD_PAGES_FD, page, BLCKSZ, inherited_offset_of(slot)) == BLCKSZ;
    if (slots[slot].is_zeros)
        return memset(page, 0, BLCKSZ) != NULL;
    return REAL(pread)(cache_fd, page, BLCKSZ, offset_of(slot)) == BLCKSZ && checksum_of(page) == slots[slot].checksum;
}

bool cache_read(PageKey key, char *page)
{
    uint32 bucket = bucket_of(key);
    SlotNumber slot;
    bool intact = false;

    LWLockAcquire(lock_of(bucket), LW_SHARED);
    slot = *link_to(bucket, key);
    if (slot != 0) {
        intact = read_slot(slot, page);
        atomic_store_explicit(&slots[slot].recently_read, true, memory_order_relaxed);
    }
    LWLockRelease(lock_of(bucket));
    if (slot != 0 && !intact)
        discard_damaged(bucket, key);
    return intact;
}

static void note_work(void)
{
    if (!cache->epoch_has_work)
        cache->epoch_has_work = true;
}

static void move_to_written(SlotNumber slot)
{
    slots[slot].epoch = cache->epoch;
    move_to(slot, WRITTEN);
}

bool cache_write(PageKey key, const char *page, Pin pin)
{
    uint32 bucket = bucket_of(key);
    SlotNumber slot;
    PGAlignedBlock copy;

    /* Others set hints in a buffer while it is written, and the checksum must be of the same bytes. */
    page = memcpy(copy.data, page, BLCKSZ);
    LWLockAcquire(lock_of(bucket), LW_EXCLUSIVE);
    buckets[bucket].version++;
    slot = store(bucket, key, page);
    if (slot != 0) {
        slots[slot].pin = pin;
        if (pin.is_only_copy)
            move_to(slot, KEPT);
        else
            move_to_written(slot);
        note_work();
    }
    LWLockRelease(lock_of(bucket));
    return slot != 0;
}

bool cache_is_kept(PageKey key)
{
    uint32 bucket = bucket_of(key);
    SlotNumber slot;
    bool is_kept;

    LWLockAcquire(lock_of(bucket), LW_SHARED);
    is_kept = (slot = *link_to(bucket, key)) != 0 && slots[slot].queue == KEPT;
    LWLockRelease(lock_of(bucket));
    return is_kept;
}

/* Whether the page needs fetching. If so, cache_fill wants `version` back with the answer. */
bool cache_lacks(PageKey key, uint32 *version)
{
    uint32 bucket = bucket_of(key);
    bool lacks;

    LWLockAcquire(lock_of(bucket), LW_SHARED);
    lacks = *link_to(bucket, key) == 0;
    *version = version_of(bucket);
    LWLockRelease(lock_of(bucket));
    return lacks;
}

/* While the page was on its way, a newer one may have been written, and even evicted again. */
void cache_fill(PageKey key, const char *page, uint32 version)
{
    uint32 bucket = bucket_of(key);
    SlotNumber slot;

    LWLockAcquire(lock_of(bucket), LW_EXCLUSIVE);
    if (version_of(bucket) == version && *link_to(bucket, key) == 0 && (slot = store(bucket, key, page)) != 0)
        move_to(slot, EVICTABLE);
    LWLockRelease(lock_of(bucket));
}

static void forget_page(PageKey key)
{
    uint32 bucket = bucket_of(key);
    SlotNumber slot;

    LWLockAcquire(lock_of(bucket), LW_EXCLUSIVE);
    buckets[bucket].version++;
    if ((slot = *link_to(bucket, key)) != 0)
        release(slot);
    LWLockRelease(lock_of(bucket));
}

/* No slot from this on has been used yet. */
static SlotNumber slots_end(void)
{
    uint64 made = 0;

    for (uint32 number = 0; number < partition_count; number++)
        made = Max(made, partition_of(number)->slots_made);
    return Min((made + 1) * partition_count, slot_count);
}

/*
 * Once fetches in flight are outdated, no page of the range can come in, and one that is in keeps its slot
 * until it goes. So keys can be read without a lock: one that is stale or torn only costs a look-up.
 */
static void forget_by_walking(PageKey first, uint32 count)
{
    for (uint32 number = 0; number < partition_count; number++) {
        LWLockAcquire(lock_of(number), LW_EXCLUSIVE);
        partition_of(number)->walks++;
        LWLockRelease(lock_of(number));
    }
    for (SlotNumber slot = slots_end(); slot-- > 1;) {
        PageKey key = *(volatile PageKey *) &slots[slot].key;

        if (memcmp(&key, &first, offsetof(PageKey, block)) == 0 && key.block - first.block < count)
            forget_page(key);
    }
}

/* The pages must be gone from their file already. */
void cache_forget(PageKey first, uint32 count)
{
    if (count >= WALK_PAGES_MIN && count >= slots_end() / SLOTS_PER_LOOKUP) {
        forget_by_walking(first, count);
        return;
    }
    for (; count > 0; count--, first.block++)
        forget_page(first);
}

/* A page that the cache lacked before this call has no change in the log after this position. */
XLogRecPtr cache_evicted_through(void)
{
    return cache->evicted_through;
}

/* Starts a new epoch, unless no page is waiting for this one to end. */
bool cache_end_epoch(uint64 *ended)
{
    if (!atomic_exchange(&cache->epoch_has_work, false))
        return false;
    *ended = cache->epoch++;
    return true;
}

static bool is_still_pinned(SlotNumber slot)
{
    Pin *pin = &slots[slot].pin;
    PGAlignedBlock page;

    if (pin_loosen(pin, slots[slot].key)) {
        if (!read_slot(slot, page.data))
            end_incarnation("a page that may exist nowhere else is damaged in " CACHE_FILE);
        pin->commander = commands_needed_by(slots[slot].key, page.data);
        pin->has_commands = TransactionIdIsValid(pin->commander);
    }
    return !pin_is_empty(pin);
}

/* A page that has lost its pin waits for one more flush, which covers all that its holder logged. */
static void judge(SlotNumber slot)
{
    if (is_still_pinned(slot))
        move_to(slot, HELD);
    else
        move_to_written(slot);
    note_work();
}

/* Returns whether the partition may have more to unpin. */
static bool unpin_batch(uint32 number, uint64 epoch, XLogRecPtr logged_through)
{
    Queue *written = &partition_of(number)->queues[WRITTEN];
    int done = 0;

    LWLockAcquire(lock_of(number), LW_EXCLUSIVE);
    for (SlotNumber slot; done < BATCH_PAGES && (slot = written->oldest) != 0 && slots[slot].epoch <= epoch; done++) {
        if (pin_is_empty(&slots[slot].pin)) {
            slots[slot].logged_through = logged_through;
            /* Not known when the page was written: an index gets its init fork after it is built. */
            move_to(slot, is_unlogged(slots[slot].key) ? KEPT : EVICTABLE);
        } else {
            judge(slot);
        }
    }
    LWLockRelease(lock_of(number));
    return done == BATCH_PAGES;
}

/* Held pages take turns, so that millions of them cost no more than a few. */
static void review_held(uint32 number)
{
    Queue *held = &partition_of(number)->queues[HELD];

    LWLockAcquire(lock_of(number), LW_EXCLUSIVE);
    for (uint32 left = Min(held->length, Max(BATCH_PAGES, REVIEWED_PAGES / partition_count)); left > 0; left--)
        judge(held->oldest);
    LWLockRelease(lock_of(number));
}

/* The log has been flushed, and the running transactions looked at, since the epoch ended. */
void cache_unpin(uint64 epoch, XLogRecPtr logged_through)
{
    for (uint32 number = 0; number < partition_count; number++) {
        review_held(number);
        while (unpin_batch(number, epoch, logged_through))
            ;
    }
}

/* While a load pins most of the cache, its needs go up and down. Each hole would stop all writes to the file, and soon be filled again. */
static bool takes_too_much_disk(const Partition *partition)
{
    uint32 spare = partition->queues[SPARE].length;
    bool is_loading = partition->queues[WRITTEN].length + partition->queues[HELD].length > partition_pages_max / 2;

    return spare > (is_loading ? partition_pages_max / 2 : 0) && cached_pages(partition) + spare > partition_pages_max;
}

/* Takes one step back to the bound, and reports the cache's size. Returns whether more are needed. */
bool cache_trim(void)
{
    uint64 cached = 0, pinned = 0;
    bool more = false;

    for (uint32 number = 0; number < partition_count; number++) {
        Partition *partition = partition_of(number);

        LWLockAcquire(lock_of(number), LW_EXCLUSIVE);
        for (int done = 0; done < BATCH_PAGES && lacks_room(partition, 0); done++)
            evict_one(partition);
        for (int done = 0; done < BATCH_PAGES && takes_too_much_disk(partition); done++) {
            SlotNumber slot = partition->queues[SPARE].oldest;

            fallocate(cache_fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset_of(slot), BLCKSZ);
            move_to(slot, HOLE);
        }
        more |= lacks_room(partition, 0) || takes_too_much_disk(partition);
        cached += cached_pages(partition);
        pinned += pinned_pages(partition);
        LWLockRelease(lock_of(number));
    }
    channel->cache_pages = cached;
    channel->cache_pages_pinned = pinned;
    return more;
}

/* Gives the supervisor's memory back, at a pace that the disk does not notice. */
void cache_move_inherited(void)
{
    for (int done = 0; done < BATCH_PAGES && cache->inherited_end > 0; done++) {
        SlotNumber slot = --cache->inherited_end, moved;
        PGAlignedBlock page;

        LWLockAcquire(lock_of(slot), LW_EXCLUSIVE);
        if (slots[slot].inherited && !read_slot(slot, page.data))
            release(slot);
        if (slots[slot].inherited && (moved = store(bucket_of(slots[slot].key), slots[slot].key, page.data)) != 0)
            move_to(moved, EVICTABLE);
        LWLockRelease(lock_of(slot));
        if (slot == 0 && REAL(ftruncate)(HELD_PAGES_FD, 0) < 0)
            elog(LOG, "cannot free the memory of the inherited pages: %m");
    }
}

/* In the postmaster, before there is another process. Each page is as the pageservers would give it now. */
static void inherit(void)
{
    size_t bytes = channel->held_pages * sizeof(HotEntry);
    HotEntry *list;

    if (bytes == 0)
        return;
    if ((list = REAL(mmap)(NULL, bytes, PROT_READ, MAP_SHARED | MAP_POPULATE, HOT_PAGES_FD, 0)) == MAP_FAILED)
        elog(FATAL, "cannot map the list of inherited pages: %m");
    for (const HotEntry *held = list; held < list + channel->held_pages; held++) {
        PageKey key = {held->database, held->number, held->fork, held->block};
        uint32 bucket = bucket_of(key);
        SlotNumber slot = first_unmade(bucket);

        if (!lacks_room(partition_of(bucket), 1)) {
            partition_of(bucket)->slots_made++;
            slots[slot].inherited = held->value + 1;
            add_to_bucket(bucket, key, slot);
            enqueue(slot, EVICTABLE);
        }
    }
    munmap(list, bytes);
    cache->inherited_end = slots_end();
}

static void request_locks(void)
{
    if (next_request_hook)
        next_request_hook();
    RequestNamedLWLockTranche(TRANCHE, partition_count);
}

static void find_locks(void)
{
    if (next_startup_hook)
        next_startup_hook();
    locks = GetNamedLWLockTranche(TRANCHE);
}

void cache_init(void)
{
    uint32 pages_max = Max(Min(channel->cache_pages_max, 1u << 30), PARTITION_PAGES_MIN);

    partition_count = Min(pg_prevpower2_32(pages_max / PARTITION_PAGES_MIN), PARTITIONS_MAX);
    partition_pages_max = pages_max / partition_count;
    bucket_count = Max(pg_nextpower2_32(pages_max), BUCKETS_MIN);
    slot_count = pages_max + EXTRA_SLOTS;
    cache = map_zeros(sizeof(*cache));
    buckets = map_zeros(bucket_count * sizeof(Bucket));
    slots = map_zeros(slot_count * sizeof(Slot));
    if ((cache_fd = open(CACHE_FILE, O_RDWR | O_CLOEXEC)) < 0)
        elog(FATAL, "cannot open %s: %m", CACHE_FILE);
    /* Neighbouring slots hold unrelated pages. */
    posix_fadvise(cache_fd, 0, 0, POSIX_FADV_RANDOM);
    inherit();

    next_request_hook = shmem_request_hook;
    shmem_request_hook = request_locks;
    next_startup_hook = shmem_startup_hook;
    shmem_startup_hook = find_locks;
}
