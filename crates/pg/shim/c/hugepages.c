/*
 * Puts shared buffers on huge pages just before they fill, which takes no privilege and no reserved pool.
 *
 * On small pages, each backend pays a fault for its first touch of every buffer, and a miss in the
 * processor's address cache for most later ones.
 */
#include "shim.h"

#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <time.h>

#include "storage/buf_internals.h"
#include "storage/pg_shmem.h"
#include "storage/shmem.h"

#define SMALL_BYTES 4096
#define TICK_NS 20000000
#define STACK_BYTES (256 << 10)
#define LOOKS_PER_TICK 64
#define COLLAPSES_PER_TICK 2
#define LEAD_BUFFERS_MAX ((256 << 20) / BLCKSZ)
/* About what follows the buffers: the tables of buffers, locks and processes. */
#define TABLES_BYTES_MAX (256 << 20)

static char *region;
static size_t region_bytes;
/* So many huge pages at its beginning were made ready. */
static size_t ready_count;

static bool is_main_region(void *address, size_t bytes, int flags)
{
    return address == NULL && !IsUnderPostmaster && !process_shared_preload_libraries_in_progress &&
           flags == (MAP_SHARED | MAP_ANONYMOUS) && bytes >= 128 * HUGE_BYTES;
}

/* All are counted in huge pages. */
static void map_ready(size_t start, size_t count, size_t offset, int protection)
{
    if (count > 0 && REAL(mmap)(region + start * HUGE_BYTES, count * HUGE_BYTES, protection, MAP_SHARED | MAP_FIXED,
                                READY_MEMORY_FD, offset * HUGE_BYTES) == MAP_FAILED)
        elog(FATAL, "cannot map the memory that was made ready: %m");
}

/* The supervisor has made it while it waited to be elected. It is all zeros, as what it replaces is. */
static void begin_with_ready_memory(int protection)
{
    struct stat ready;
    size_t all = region_bytes / HUGE_BYTES, at_end;

    if (fstat(READY_MEMORY_FD, &ready) < 0)
        return;
    ready_count = Min((size_t) ready.st_size / HUGE_BYTES, all);
    at_end = Min(ready_count / 3, TABLES_BYTES_MAX / HUGE_BYTES);
    ready_count -= at_end;
    map_ready(0, ready_count, 0, protection);
    map_ready(all - at_end, at_end, ready_count, protection);
}

/* A huge page can be mapped only at an address that is a multiple of its size. */
void *map_for_huge_pages(void *address, size_t bytes, int protection, int flags, int fd, off_t offset)
{
    char *room;

    if (!is_main_region(address, bytes, flags) ||
        (room = REAL(mmap)(NULL, bytes + HUGE_BYTES, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) == MAP_FAILED)
        return REAL(mmap)(address, bytes, protection, flags, fd, offset);
    region = REAL(mmap)((char *) TYPEALIGN(HUGE_BYTES, room), bytes, protection, flags | MAP_FIXED, fd, offset);
    region_bytes = region == MAP_FAILED ? 0 : bytes;
    begin_with_ready_memory(protection);
    return region;
}

/* This incarnation may have fewer buffers than the last, or reserved huge pages. */
void hugepages_free_unused(void)
{
    struct stat ready;

    if (fstat(READY_MEMORY_FD, &ready) == 0 && (size_t) ready.st_size > region_bytes && REAL(ftruncate)(READY_MEMORY_FD, region_bytes) < 0)
        elog(LOG, "cannot free the memory that was made ready: %m");
}

/* Half, so that a database which uses little of its buffers takes little memory. */
static bool is_half_used(char *start)
{
    unsigned char resident[HUGE_BYTES / SMALL_BYTES];
    size_t count = 0;

    if (mincore(start, HUGE_BYTES, resident) != 0)
        return false;
    for (size_t i = 0; i < sizeof(resident); i++)
        count += resident[i] & 1;
    return count >= sizeof(resident) / 2;
}

static bool has_only_buffers(const char *start)
{
    return start >= BufferBlocks && start + HUGE_BYTES <= BufferBlocks + (size_t) NBuffers * BLCKSZ;
}

/*
 * Buffers are first used in order. Moving one that is in use means unmapping it from every backend, while they
 * wait. Moving it earlier stops nobody. The lead grows with the use, so that a small database pays little for it.
 */
static bool is_soon_used(const char *start)
{
    ptrdiff_t buffer = (start - BufferBlocks) / BLCKSZ;

    if (!has_only_buffers(start))
        return false;
    buffer -= Min(buffer / 5, LEAD_BUFFERS_MAX);
    return (pg_atomic_read_u32(&GetBufferDescriptor(buffer)->state) & BM_TAG_VALID) != 0;
}

/* Goes round the region a little at a time: whoever touches a page while it is being moved waits. */
static void tick(bool *is_done, size_t count)
{
    static size_t next;

    for (int looks = 0, collapses = 0; looks < LOOKS_PER_TICK && collapses < COLLAPSES_PER_TICK; looks++) {
        char *start = region + next * HUGE_BYTES;

        if (next >= ready_count && !is_done[next] && (is_soon_used(start) || is_half_used(start))) {
            /* The kernel moves nothing that is wholly absent. */
            (void) *(volatile char *) start;
            is_done[next] = madvise(start, HUGE_BYTES, MADV_COLLAPSE) == 0 || errno != EAGAIN;
            collapses++;
        }
        /* Every transaction touches the rest. Moving that from under hundreds of backends stops all for 100 ms. */
        is_done[next] |= !has_only_buffers(start);
        next = (next + 1) % count;
    }
}

/* PostgreSQL knows nothing of this thread, so it must call none of PostgreSQL's functions. */
static void *watch(void *is_done)
{
    /* The supervisor keeps a thread of this name off the transactions' cores. */
    prctl(PR_SET_NAME, "huge-pages");
    while (nanosleep(&(struct timespec) {.tv_nsec = TICK_NS}, NULL) == 0 || errno == EINTR)
        tick(is_done, region_bytes / HUGE_BYTES);
    return NULL;
}

/* A virtual machine's host takes 5 ms and more to supply a huge page, and nothing else gets that core meanwhile. */
void hugepages_start_watching(void)
{
    bool *is_done = region_bytes == 0 ? NULL : calloc(region_bytes / HUGE_BYTES, sizeof(bool));
    pthread_attr_t small;
    pthread_t thread;
    sigset_t all, before;

    if (is_done == NULL)
        return;
    pthread_attr_init(&small);
    pthread_attr_setstacksize(&small, STACK_BYTES);
    /* The process's signals are for its first thread. */
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    if (pthread_create(&thread, &small, watch, is_done) != 0)
        free(is_done);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    pthread_attr_destroy(&small);
}
