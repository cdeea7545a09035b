/* Asks the supervisor for the pages that the cache lacks, and for those that will be read next. */
#include "replica.h"

#include <poll.h>
#include <setjmp.h>
#include <sys/socket.h>
#include <sys/un.h>

#define POLL_MS 100
#define MESSAGE_BYTES_MAX 4096

/* A scan skips the blocks that are in shared buffers or that parallel workers take, and is still a scan. */
#define SCAN_GAP_BLOCKS_MAX 32

/* How many windows a scan keeps on their way. A long one keeps this part of what it has read, so that it wastes little when it ends. */
#define WINDOWS_AHEAD 3
#define WINDOWS_AHEAD_MAX 12
#define RUN_PART_AHEAD 8

/* Even the smallest cache reads ahead, or a scan would wait for each page in turn. */
#define SMALL_CACHE_WINDOW 4

typedef struct {
    PageKey first;
    uint32 count;
    uint32 versions[REQUEST_PAGES_MAX];
} Request;

/* Each process has a connection of its own, on which answers come in order. */
static int supervisor = -1;
static Request in_flight[REQUESTS_IN_FLIGHT_MAX];
static uint32 sent_count, answered_count;

/* Still set on entry if an error or a cancel cut an exchange short. */
static bool out_of_step;

/*
 * 18 reads in a critical section, where an error would be a crash. So the read only fails. PostgreSQL then raises an
 * error of its own outside that section, and this takes its place.
 */
static struct {
    bool is_needed;
    jmp_buf way_out;
    ErrorContextCallback on_report;
    int level, code;
    char message[MESSAGE_BYTES_MAX + 1];
} postponed;

static void raise_postponed(void *unused pg_attribute_unused())
{
    if (CritSectionCount > 0)
        return;
    error_context_stack = postponed.on_report.previous;
    CHECK_FOR_INTERRUPTS();
    ereport(postponed.level, errcode(postponed.code), errmsg("%s", postponed.message));
}

static void pg_attribute_noreturn() give_up(int level, int code, const char *message)
{
    if (!postponed.is_needed) {
        ereport(level, errcode(code), errmsg("%s", message));
        pg_unreachable();
    }
    postponed.is_needed = false;
    postponed.level = level;
    postponed.code = code;
    strlcpy(postponed.message, message, sizeof(postponed.message));
    if (error_context_stack != &postponed.on_report)
        postponed.on_report = (ErrorContextCallback) {.previous = error_context_stack, .callback = raise_postponed};
    error_context_stack = &postponed.on_report;
    longjmp(postponed.way_out, 1);
}

/* The incarnation is over. After a mere error, a client would retry here instead of reconnecting. */
static void pg_attribute_noreturn() lose_supervisor(void)
{
    char message[256];

    snprintf(message, sizeof(message), "terminating connection because the primary's supervisor cannot be reached: %m");
    out_of_step = true;
    exit_if_fenced();
    give_up(FATAL, ERRCODE_CRASH_SHUTDOWN, message);
}

/* Only those that end the statement: others could close the file that is being read. */
static void heed_cancel(void)
{
    /* For the same reason 18 holds all off: once in smgr.c, and for a read once more in aio.c. Both allow an error. */
    const uint32 own_holds = IS_18 + postponed.is_needed, holds = InterruptHoldoffCount;

    if (!QueryCancelPending && !ProcDiePending && !TransactionTimeoutPending && !conflicts_blame_me())
        return;
    /* Any read may fail. So one that holds a replica's replay up does, if it cannot take the interrupt here. */
    if (CritSectionCount == postponed.is_needed && (conflicts_barrier_awaits_me() || (holds > own_holds && conflicts_blame_me())))
        give_up(ERROR, ERRCODE_T_R_SERIALIZATION_FAILURE, "canceling statement due to conflict with recovery");
    if (QueryCancelHoldoffCount > 0 || holds > own_holds)
        return;
    /* An interrupt that ends the statement raises its own error first. Beside a conflict, any other brings it here too. */
    if (postponed.is_needed)
        give_up(ERROR, conflicts_blame_me() ? ERRCODE_T_R_SERIALIZATION_FAILURE : ERRCODE_QUERY_CANCELED,
                "canceling statement while it waits for a page");
    InterruptHoldoffCount = 0;
    ProcessInterrupts();
    InterruptHoldoffCount = holds;
}

static void connect_if_needed(void)
{
    const struct sockaddr_un address = {.sun_family = AF_UNIX, .sun_path = PAGE_SOCKET};

    if (supervisor >= 0 && !out_of_step)
        return;
    if (supervisor >= 0)
        close(supervisor);
    answered_count = sent_count;
    supervisor = REAL(socket)(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
    while (connect(supervisor, (const struct sockaddr *) &address, sizeof(address)) < 0)
        if (errno != EINTR)
            lose_supervisor();
    out_of_step = false;
}

static bool await_supervisor(void)
{
    struct pollfd readable = {.fd = supervisor, .events = POLLIN};

    frames_lend_turn();
    return poll(&readable, 1, POLL_MS) > 0;
}

static void receive(void *bytes, size_t length)
{
    while (length > 0) {
        ssize_t received = recv(supervisor, bytes, length, MSG_DONTWAIT);

        if (received > 0) {
            bytes = (char *) bytes + received;
            length -= received;
        } else if (received == 0) {
            errno = ECONNRESET;
            lose_supervisor();
        } else if (errno != EAGAIN && errno != EINTR) {
            lose_supervisor();
        } else if (!await_supervisor()) {
            exit_if_fenced();
            /* The page is coming from the object store, which does not slow the pages that are nearer. */
            frames_say_parked();
            heed_cancel();
        }
    }
}

/*
 * Puts the oldest request's pages in the cache, and its first in `wanted` too if that is given.
 * A request that nobody waits for may fail: its relation may have been dropped since.
 */
static void collect_answer(char *wanted)
{
    const Request *request = &in_flight[answered_count++ % REQUESTS_IN_FLIGHT_MAX];
    PageKey key = request->first;
    PGAlignedBlock page;
    uint32 message_bytes;

    out_of_step = true;
    receive(&message_bytes, sizeof(message_bytes));
    if (message_bytes > MESSAGE_BYTES_MAX)
        lose_supervisor();
    receive(page.data, message_bytes);
    if (message_bytes > 0 && wanted != NULL)
        give_up(ERROR, ERRCODE_IO_ERROR, page.data);
    for (uint32 i = 0; message_bytes == 0 && i < request->count; i++, key.block++) {
        char *destination = i == 0 && wanted != NULL ? wanted : page.data;

        receive(destination, BLCKSZ);
        commands_restore(key, destination);
        cache_fill(key, destination, request->versions[i]);
    }
    out_of_step = false;
}

/* The run of missing pages that starts at `first`. */
static Request find_missing(PageKey first, uint32 count_max)
{
    Request request = {.first = first};

    for (PageKey key = first; request.count < count_max && cache_lacks(key, &request.versions[request.count]); key.block++)
        request.count++;
    return request;
}

/* Returns how many pages it has asked for. */
static uint32 request_missing(PageKey first, uint32 count_max)
{
    Request request = find_missing(first, count_max);
    PageRequest message = {first.database, first.number, first.fork, first.block, request.count, 0};

    /* Only read-ahead can meet a skip, and it must not wait. */
    if (request.count == 0 || skips_include(first, request.count))
        return 0;
    /* An unlogged relation starts each incarnation as a copy of its init fork. What is written later stays in the cache. */
    if (first.fork == MAIN_FORKNUM && is_unlogged(first))
        message.fork = INIT_FORKNUM;
    /* Read after the cache was searched, so that it covers the eviction of each of these pages. */
    message.not_before = channel->replica ? skips_last_change(first, request.count) : cache_evicted_through();

    if (sent_count - answered_count == REQUESTS_IN_FLIGHT_MAX)
        collect_answer(NULL);
    if (REAL(send)(supervisor, &message, sizeof(message), MSG_NOSIGNAL) != sizeof(message))
        lose_supervisor();
    in_flight[sent_count++ % REQUESTS_IN_FLIGHT_MAX] = request;
    return request.count;
}

static bool is_in_flight(PageKey key)
{
    for (uint32 i = answered_count; i != sent_count; i++) {
        const Request *request = &in_flight[i % REQUESTS_IN_FLIGHT_MAX];

        if (memcmp(&request->first, &key, offsetof(PageKey, block)) == 0 &&
            key.block - request->first.block < request->count)
            return true;
    }
    return false;
}

/* Told of every read. The window grows by a page with each step of a scan, and shuts at a jump. */
void read_ahead_note(ReadAhead *ahead, PageKey key)
{
    uint32 window_max = Min(Max(channel->cache_pages_max / 64, SMALL_CACHE_WINDOW), REQUEST_PAGES_MAX);

    if (key.block - ahead->last_block - 1 < SCAN_GAP_BLOCKS_MAX) {
        ahead->window = Min(ahead->window + 1, window_max);
    } else {
        ahead->window = ahead->requested_to = 0;
        ahead->first_block = key.block;
    }
    if (key.block < ahead->last_block)
        ahead->foreseen_to = 0;
    ahead->previous_block = ahead->last_block;
    ahead->last_block = key.block;
}

static void read_ahead(ReadAhead *ahead, PageKey key, uint32 end_block)
{
    uint32 most = Min(WINDOWS_AHEAD_MAX * ahead->window, channel->cache_pages_max / 64);
    uint32 earned = Min((key.block - ahead->first_block) / RUN_PART_AHEAD, most);
    uint32 horizon = Min((uint64) key.block + Max(WINDOWS_AHEAD * ahead->window, earned), end_block);

    /* Two neighbours in a row are common by chance. */
    if (ahead->window < 2)
        return;
    for (key.block = Max(key.block + 1, ahead->requested_to); key.block < horizon;) {
        uint32 requested = request_missing(key, Min(ahead->window, end_block - key.block));

        key.block += Max(requested, 1);
    }
    ahead->requested_to = key.block;
}

static void fetch_or_give_up(ReadAhead *ahead, PageKey key, uint32 end_block, char *page)
{
    connect_if_needed();
    for (;;) {
        while (is_in_flight(key))
            collect_answer(NULL);
        /* An earlier answer is good only by way of the cache, which knows if it is outdated. */
        if (request_missing(key, 1) == 1) {
            while (sent_count - answered_count > 1)
                collect_answer(NULL);
            collect_answer(page);
            break;
        }
        if (cache_read(key, page))
            break;
    }
    if (!vacuum_read_ahead(ahead, key, end_block))
        read_ahead(ahead, key, end_block);
}

/* Reads a page that the cache did not have. `end_block` is where its file ends. False if an error is postponed. */
bool fetch_page(ReadAhead *ahead, PageKey key, uint32 end_block, char *page)
{
    postponed.is_needed = IS_18 && CritSectionCount == 1;
    if (postponed.is_needed) {
        if (setjmp(postponed.way_out) != 0)
            return false;
    }
    fetch_or_give_up(ahead, key, end_block, page);
    postponed.is_needed = false;
    return true;
}

/* For a read that must make way for a replica's replay. It returns only if the error is postponed. */
int fetch_abandon(void)
{
    postponed.is_needed = IS_18 && CritSectionCount == 1;
    if (postponed.is_needed) {
        if (setjmp(postponed.way_out) != 0)
            return fail(EIO);
    }
    heed_cancel();
    give_up(ERROR, ERRCODE_T_R_SERIALIZATION_FAILURE, "canceling statement due to conflict with recovery");
}

void prefetch_pages(PageKey first, uint32 count)
{
    for (PageKey key = first; key.block - first.block < count;) {
        uint32 version, requested = 0;

        if (cache_lacks(key, &version)) {
            connect_if_needed();
            if (!is_in_flight(key))
                requested = request_missing(key, Min(count - (key.block - first.block), REQUEST_PAGES_MAX));
        }
        key.block += Max(requested, 1);
    }
}
