/*
 * Gives a decoder the committed log, which the supervisor sends through a socket. It never reads the primary's own copy.
 *
 * A decoder reads pages in order, from its slot's restart position on. So only a window of them is kept.
 */
#include "stream.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "access/xact.h"
#include "access/xlog.h"
#include "access/xlog_internal.h"
#include "libpq/libpq-be.h"
#include "replication/walsender.h"
#include "storage/fd.h"

#define WINDOW_BYTES (256 << 10)
#define WAIT_MS_MIN 5
#define WAIT_MS_MAX 100

#define page_of(position) ((position) - (position) % XLOG_BLCKSZ)

static int source = -1;

static struct {
    XLogRecPtr first_page, start, end;
    char bytes[WINDOW_BYTES];
} window;

bool decoding_has_slot(void)
{
    return MyReplicationSlot != NULL && SlotIsLogical(MyReplicationSlot);
}

static void end(void)
{
    if (source < 0)
        return;
    close(source);
    ReleaseExternalFD();
    source = -1;
}

/* For a page of which the reader checks the header, and reads no record before the restart position. */
static size_t make_empty_page(char *bytes, XLogRecPtr page)
{
    XLogLongPageHeaderData header = {
        .std = {.xlp_magic = XLOG_PAGE_MAGIC, .xlp_tli = GetWALInsertionTimeLine(), .xlp_pageaddr = page},
        .xlp_sysid = GetSystemIdentifier(),
        .xlp_seg_size = wal_segment_size,
        .xlp_xlog_blcksz = XLOG_BLCKSZ,
    };

    header.std.xlp_info = XLogSegmentOffset(page, wal_segment_size) == 0 ? XLP_LONG_HEADER : 0;
    memset(bytes, 0, XLOG_BLCKSZ);
    memcpy(bytes, &header, XLogPageHeaderSize(&header.std));
    return XLogPageHeaderSize(&header.std);
}

void decoding_begin(void)
{
    const struct sockaddr_un address = {.sun_family = AF_UNIX, .sun_path = LOG_SOCKET};
    const XLogRecPtr restart = data_of_slot(MyReplicationSlot).restart_lsn;
    int result;

    end();
    window.first_page = window.start = page_of(restart);
    /* The supervisor begins at the end of a record, which is before the header if the next opens a page. */
    window.end = restart - window.start == make_empty_page(window.bytes, window.start) ? window.start : restart;
    ReserveExternalFD();
    if ((source = REAL(socket)(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)) < 0)
        ReleaseExternalFD();
    while ((result = connect(source, (const struct sockaddr *) &address, sizeof(address))) < 0 && errno == EINTR)
        ;
    if (result < 0 || REAL(send)(source, &window.end, sizeof(window.end), MSG_NOSIGNAL) != sizeof(window.end))
        ereport(ERROR, errcode_for_socket_access(), errmsg("could not ask the primary's supervisor for WAL: %m"));
}

/*
 * A decoder's first segment has its restart position, and the others lie beyond that. But a stream's consumer can move
 * the slot past the decoder, so a stream has begun by itself.
 */
int decoding_open(XLogRecPtr segment)
{
    if (!walsender_is_streaming() && data_of_slot(MyReplicationSlot).restart_lsn >= segment)
        decoding_begin();
    return dup(DIRECTORY_FD);
}

static void await_source(int *wait_ms)
{
    struct pollfd sockets[] = {{source, POLLIN, 0}, {am_walsender ? MyProcPort->sock : -1, POLLRDHUP, 0}};

    ring_publish();
    if (poll(sockets, lengthof(sockets), *wait_ms) == 0) {
        /* PostgreSQL may have flushed half of a record, and only whole ones are committed. */
        ring_flush();
        *wait_ms = Min(2 * *wait_ms, WAIT_MS_MAX);
    }
    /* Or the slot would stay in use for as long as the object store is away. */
    if (sockets[1].revents != 0)
        ClientConnectionLost = InterruptPending = true;
    exit_if_fenced();
    CHECK_FOR_INTERRUPTS();
}

static void fill(XLogRecPtr page, XLogRecPtr needed)
{
    for (int wait_ms = WAIT_MS_MIN; window.end < needed;) {
        const XLogRecPtr kept = Min(page, page_of(window.end));
        ssize_t count;

        memmove(window.bytes, window.bytes + (kept - window.start), window.end - kept);
        window.start = kept;
        walsender_send_gathered();
        count = REAL(recv)(source, window.bytes + (window.end - kept), WINDOW_BYTES - (window.end - kept), MSG_DONTWAIT);
        if (count > 0) {
            window.end += count;
        } else if (count < 0 && (errno == EAGAIN || errno == EINTR)) {
            await_source(&wait_ms);
        } else {
            exit_if_fenced();
            ereport(ERROR, errcode(ERRCODE_UNDEFINED_FILE), errmsg("could not read the WAL at %X/%X", LSN_FORMAT_ARGS(window.end)),
                    errdetail("The safekeepers no longer have it, and it is missing or damaged in the object store."),
                    errhint("The primary's log names the object. Unless it can be put back, the slot must be dropped."));
        }
    }
}

/* The reader believes all that it is given up to PostgreSQL's flush position, so that much is waited for. */
ssize_t decoding_read(char *bytes, size_t length, XLogRecPtr page)
{
    size_t present;

    if (length == XLOG_BLCKSZ && page < window.first_page && XLogSegmentOffset(page, wal_segment_size) == 0) {
        make_empty_page(bytes, page);
        return length;
    }
    if (source < 0 || page < window.start || page % XLOG_BLCKSZ != 0 || length > XLOG_BLCKSZ)
        return fail(ESPIPE);
    if (window.end < page + length)
        fill(page, Min(page + length, GetFlushRecPtr(NULL)));
    present = Min(length, window.end - Min(page, window.end));
    memcpy(bytes, window.bytes + (page - window.start), present);
    memset(bytes + present, 0, length - present);
    return length;
}

/* The supervisor holds some log for each socket. A function's decoder has ended by now, with an error or without. */
static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    if (MyReplicationSlot == NULL || (event == XACT_EVENT_ABORT && !am_walsender))
        end();
}

void decoding_init(void)
{
    RegisterXactCallback(on_transaction_event, NULL);
}
