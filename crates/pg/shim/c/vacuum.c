/*
 * Asks for the pages that a vacuum will read next. Of an old table it reads only those that the visibility map does not
 * excuse. They lie far apart, and 15 would wait for each in turn. 18 announces them by itself. See journal/213.
 */
#include "shim.h"

#include "access/visibilitymapdefs.h"
#include "catalog/pg_tablespace_d.h"
#include "commands/progress.h"
#include "storage/buf_internals.h"
#include "storage/bufmgr.h"
#include "storage/proc.h"
#include "utils/backend_status.h"

#if IS_18

bool vacuum_read_ahead(ReadAhead *ahead pg_attribute_unused(), PageKey key pg_attribute_unused(), uint32 end_block pg_attribute_unused())
{
    return false;
}

#else

#define BLOCKS_PER_BYTE (BITS_PER_BYTE / BITS_PER_HEAPBLOCK)
#define BLOCKS_PER_MAP_PAGE ((BLCKSZ - MAXALIGN(SizeOfPageHeaderData)) * BLOCKS_PER_BYTE)

/* PostgreSQL's SKIP_PAGES_THRESHOLD: its first pass reads through any shorter run of excused pages. */
#define SKIPPED_BLOCKS_MIN 32

#define TARGETS_AHEAD (REQUESTS_IN_FLIGHT_MAX / 2)

/* The page is neither pinned nor locked, so it may be stale or even another. That only wastes a request. */
static const uint8 *peek_at_map(PageKey key)
{
    BufferTag tag = {{DEFAULTTABLESPACE_OID, key.database, key.number}, VISIBILITYMAP_FORKNUM, key.block / BLOCKS_PER_MAP_PAGE};
    uint32 hash = BufTableHashCode(&tag);
    int buffer;

    if (!LWLockConditionalAcquire(BufMappingPartitionLock(hash), LW_SHARED))
        return NULL;
    buffer = BufTableLookup(&tag, hash);
    LWLockRelease(BufMappingPartitionLock(hash));
    return buffer < 0 ? NULL : (const uint8 *) PageGetContents(BufferBlocks + (Size) buffer * BLCKSZ);
}

static uint8 bits_of(const uint8 *map, uint32 block)
{
    uint32 place = block % BLOCKS_PER_MAP_PAGE;

    return map[place / BLOCKS_PER_BYTE] >> place % BLOCKS_PER_BYTE * BITS_PER_HEAPBLOCK & VISIBILITYMAP_VALID_BITS;
}

/* The bit that excuses a page. A vacuum does not say whether it is aggressive, so that is told from where it jumps. */
static uint8 excuse_in_first_pass(ReadAhead *ahead, const uint8 *map, uint32 block)
{
    uint32 passed = Max(ahead->previous_block + 1, block - block % BLOCKS_PER_MAP_PAGE);

    if (bits_of(map, block) == VISIBILITYMAP_ALL_VISIBLE && block - ahead->previous_block > SKIPPED_BLOCKS_MIN)
        ahead->is_freezing = true;
    for (; ahead->is_freezing && passed < block; passed++)
        ahead->is_freezing = bits_of(map, passed) != VISIBILITYMAP_ALL_VISIBLE;
    return ahead->is_freezing ? VISIBILITYMAP_ALL_FROZEN : VISIBILITYMAP_ALL_VISIBLE;
}

/* Called when `key` had to be fetched. `end_block` is where its file ends. False if the reader may as well be a scan. */
bool vacuum_read_ahead(ReadAhead *ahead, PageKey key, uint32 end_block)
{
    const uint8 *map;
    uint32 targets[1 + TARGETS_AHEAD] = {key.block}, count = 0;
    bool is_first_pass, will_jump = false;
    uint8 excuse;

    if (!(MyProc->statusFlags & PROC_IN_VACUUM) || key.fork != MAIN_FORKNUM || (map = peek_at_map(key)) == NULL)
        return false;
    is_first_pass = MyBEEntry->st_progress_param[PROGRESS_VACUUM_PHASE] != PROGRESS_VACUUM_PHASE_VACUUM_HEAP;
    excuse = is_first_pass ? excuse_in_first_pass(ahead, map, key.block) : VISIBILITYMAP_ALL_VISIBLE;

    end_block = Min(end_block, ((uint64) key.block / BLOCKS_PER_MAP_PAGE + 1) * BLOCKS_PER_MAP_PAGE);
    for (uint32 block = key.block + 1; block < end_block && count < TARGETS_AHEAD; block++) {
        if (!(bits_of(map, block) & excuse)) {
            will_jump |= block - targets[count] > SKIPPED_BLOCKS_MIN;
            targets[++count] = block;
        }
    }
    /* With DISABLE_PAGE_SKIPPING, it reads pages for which the map has no reason. */
    if (!will_jump || ((bits_of(map, key.block) & excuse) && targets[1] - key.block > SKIPPED_BLOCKS_MIN))
        return false;

    for (uint32 i = 1; i <= count; i++) {
        if (targets[i] < ahead->foreseen_to)
            continue;
        key.block = is_first_pass && targets[i] - targets[i - 1] <= SKIPPED_BLOCKS_MIN ? targets[i - 1] + 1 : targets[i];
        ahead->foreseen_to = targets[i] + 1;
        prefetch_pages(key, ahead->foreseen_to - key.block);
    }
    return true;
}

#endif
