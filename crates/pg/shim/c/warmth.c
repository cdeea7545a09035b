/* Lists the pages in shared buffers for the next primary, which keeps copies of them. */
#include "shim.h"

#include "storage/buf_internals.h"

#define BUFFERS_PER_TICK 2048

/*
 * Usage counts fall only once the buffers are full, and a dirty page has at least been used since the last checkpoint.
 * But one that was written once must not rank above a clean one that every transaction reads.
 */
#define HEAT_OF_USE 2
#define HEAT_OF_DIRT 3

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
            heat = 1 + HEAT_OF_USE * BUF_STATE_GET_USAGECOUNT(state) + (state & BM_DIRTY ? HEAT_OF_DIRT : 0);
            used_end = Max(used_end, next + count);
        }
        entries[i] = (HotEntry) {file_in_tag(tag).dbNode, file_in_tag(tag).relNode, tag.forkNum, tag.blockNum, heat};
    }
    if (next < used_end && REAL(pwrite)(HOT_PAGES_FD, entries, count * sizeof(HotEntry), (channel->held_pages + next) * sizeof(HotEntry)) < 0)
        return;
    next = (next + count) % NBuffers;
}
