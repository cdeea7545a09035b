/* The log's way out: a ring in shared memory, which the supervisor drains. */
#include "shim.h"

#include <linux/futex.h>

#include "access/xlog.h"
#include "access/xlog_internal.h"

/* Log that nobody waits for is handed over in pieces of about this size. */
#define UNANNOUNCED_BYTES_MAX (128 * 1024)

void ring_doorbell(uint64 reason)
{
    const uint64 once = 1;

    if ((channel->doorbell_armed & reason) && atomic_exchange(&channel->doorbell_armed, 0))
        REAL(write)(DOORBELL_FD, &once, sizeof(once));
}

static void wait_for_room(XLogRecPtr end)
{
    for (uint64 consumed; end > (consumed = channel->consumed) + RING_BYTES;) {
        channel->ring_full = 1;
        ring_doorbell(DOORBELL_FOR_LOG);
        exit_if_fenced();
        wait_for_change(&channel->consumed, consumed, FUTEX_BITSET_MATCH_ANY);
    }
}

/*
 * Takes the whole pages that PostgreSQL writes to a segment. It holds WALWriteLock, so there is
 * one writer. Others may still be filling the last page, and how much of it is final is known
 * only afterwards, to ring_publish.
 */
void ring_write(const char *bytes, size_t length, XLogRecPtr start)
{
    for (XLogRecPtr page = start; page < start + length; page += XLOG_BLCKSZ) {
        XLogRecPtr from;

        raise_to(&channel->written, page);
        wait_for_room(page + XLOG_BLCKSZ);
        from = channel->written;
        if (from < page + XLOG_BLCKSZ)
            memcpy((char *) channel + RING_OFFSET + from % RING_BYTES, bytes + (from - start),
                   page + XLOG_BLCKSZ - from);
    }
    if (channel->written > channel->consumed + UNANNOUNCED_BYTES_MAX)
        ring_doorbell(DOORBELL_FOR_LOG);
}

/* Hands the supervisor all that PostgreSQL counts as written, and returns that position. */
XLogRecPtr ring_publish(void)
{
    XLogRecPtr written = GetXLogWriteRecPtr();

    if (written > channel->consumed) {
        raise_to(&channel->written, written);
        ring_doorbell(DOORBELL_FOR_LOG);
    }
    return written;
}

/* Writes and publishes all the log that there is, and returns its end. */
XLogRecPtr ring_flush(void)
{
    XLogRecPtr end = GetXLogInsertRecPtr();
    bool is_first_page = XLogSegmentOffset(end, wal_segment_size) < XLOG_BLCKSZ;

    /* That is where the next record starts, which is past the header if it opens a page. */
    if (end % XLOG_BLCKSZ == (is_first_page ? SizeOfXLogLongPHD : SizeOfXLogShortPHD))
        end -= end % XLOG_BLCKSZ;
    XLogFlush(end);
    ring_publish();
    return end;
}
