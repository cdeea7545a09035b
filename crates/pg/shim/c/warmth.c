/* Lists the pages in shared buffers for the next primary, and fetches those that the last one listed. */
#include "shim.h"

#include <sys/stat.h>

#include "postmaster/bgworker.h"
#include "storage/buf_internals.h"
#include "tcop/tcopprot.h"

#define WARMERS 4
#define BUFFERS_PER_TICK 2048

void tidemark_warmer(Datum number);

/* No lock is taken: a torn entry costs a needless fetch at most. */
void warmth_watch(void)
{
    static int next, used_end;
    HotEntry entries[BUFFERS_PER_TICK];
    int count = Min(BUFFERS_PER_TICK, NBuffers - next);

    for (int i = 0; i < count; i++) {
        BufferDesc *buffer = GetBufferDescriptor(next + i);
        uint32 state = pg_atomic_read_u32(&buffer->state), heat = 0;
        BufferTag tag = buffer->tag;

        if ((state & BM_VALID) && (state & BM_PERMANENT) && (tag.forkNum == MAIN_FORKNUM || tag.forkNum == VISIBILITYMAP_FORKNUM)) {
            /* Usage counts fall only once the buffers are full. A dirty page has been used since the last checkpoint. */
            heat = 1 + BUF_STATE_GET_USAGECOUNT(state) + (state & BM_DIRTY ? BM_MAX_USAGE_COUNT : 0);
            used_end = Max(used_end, next + count);
        }
        entries[i] = (HotEntry) {file_in_tag(tag).dbNode, file_in_tag(tag).relNode, tag.forkNum, tag.blockNum, heat};
    }
    if (next < used_end && REAL(pwrite)(HOT_PAGES_FD, entries, count * sizeof(HotEntry), (channel->hot_chunks + next) * sizeof(HotEntry)) < 0)
        return;
    next = (next + count) % NBuffers;
}

/* Where the page's segment ends just now. */
static uint32 end_of_segment(PageKey key)
{
    char directory[32] = "global", segment[16] = "", path[MAXPGPATH];
    struct stat file;

    if (OidIsValid(key.database))
        snprintf(directory, sizeof(directory), "base/%u", key.database);
    if (key.block >= RELSEG_SIZE)
        snprintf(segment, sizeof(segment), ".%u", key.block / RELSEG_SIZE);
    snprintf(path, sizeof(path), "%s/%u%s%s", directory, key.number, key.fork == MAIN_FORKNUM ? "" : "_vm", segment);
    return stat(path, &file) < 0 ? 0 : key.block - key.block % RELSEG_SIZE + file.st_size / BLCKSZ;
}

static void fetch_chunk(HotEntry chunk)
{
    /* It has come from another node. */
    if ((chunk.fork != MAIN_FORKNUM && chunk.fork != VISIBILITYMAP_FORKNUM) || chunk.block % REQUEST_PAGES_MAX != 0)
        return;
    for (uint32 start = 0, end; start < REQUEST_PAGES_MAX; start = end + 1) {
        for (end = start; end < REQUEST_PAGES_MAX && (chunk.value >> end & 1);)
            end++;
        fetch_unlocked((PageKey) {chunk.database, chunk.number, chunk.fork, chunk.block + start}, end - start, end_of_segment);
    }
}

void tidemark_warmer(Datum number)
{
    HotEntry chunk;

    /* PostgreSQL's default handler would exit at once, in the middle of changing the cache. */
    pqsignal(SIGTERM, die);
    BackgroundWorkerUnblockSignals();
    for (uint64 at = DatumGetInt32(number); at < channel->hot_chunks; at += WARMERS) {
        CHECK_FOR_INTERRUPTS();
        if (REAL(pread)(HOT_PAGES_FD, &chunk, sizeof(chunk), at * sizeof(chunk)) == sizeof(chunk))
            fetch_chunk(chunk);
    }
    fetch_collect_all();
    elog(LOG, "has fetched its share of the last primary's pages");
}

void warmth_init(void)
{
    for (int number = 0; number < WARMERS && channel->hot_chunks > 0; number++)
        register_worker("tidemark warmer", "tidemark_warmer", BGW_NEVER_RESTART, number);
}
