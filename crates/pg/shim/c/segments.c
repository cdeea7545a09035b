/*
 * Keeps parallel queries' shared memory off the disk, since what is mapped cannot be checked.
 *
 * Each segment is a range of one sparse file in memory, which all processes inherit and which goes with the last
 * of them. Its file in the directory is a hole that records its size and claims the range. PostgreSQL draws another
 * handle if that file exists.
 */
#include "shim.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#define RANGE_BYTES ((off_t) 1 << 40)
#define RANGES (1 << 22)
#define STEP_BYTES ((size_t) 1 << 20)

static int memory;

void segments_init(void)
{
    if ((memory = memfd_create("tidemark-parallel", MFD_CLOEXEC)) < 0)
        elog(FATAL, "cannot make room for shared memory segments: %m");
}

/* Handles are even. */
static off_t find_range(const char *path, char *claim)
{
    unsigned long range = strtoul(strrchr(path, '.') + 1, NULL, 10) / 2 % RANGES;

    snprintf(claim, MAXPGPATH, "pg_dynshmem/range.%lu", range);
    return range * RANGE_BYTES;
}

int segment_open(const char *path, int flags, mode_t mode, off_t *start)
{
    char claim[MAXPGPATH];

    *start = find_range(path, claim);
    return REAL(open)(claim, flags, mode);
}

/* All at once, since a page that cannot be had later would be a crash. */
static bool allocate(off_t start, size_t bytes)
{
    for (size_t done = 0; done < bytes;) {
        struct stat all;

        if (fstat(memory, &all) < 0 || !memory_admits_segments(all.st_blocks * 512 + (bytes - done)))
            return false;
        if (fallocate(memory, 0, start + done, Min(STEP_BYTES, bytes - done)) == 0)
            done += STEP_BYTES;
        else if (errno != EINTR)
            return false;
    }
    return true;
}

void *segment_map(int fd, off_t start, size_t bytes)
{
    struct stat claim;

    if (fstat(fd, &claim) < 0)
        return MAP_FAILED;
    if (claim.st_size == 0 && (bytes > RANGE_BYTES || !allocate(start, bytes) || REAL(ftruncate)(fd, bytes) < 0)) {
        errno = ENOMEM;
        return MAP_FAILED;
    }
    return REAL(mmap)(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, memory, start);
}

/* PostgreSQL does this once nobody has it mapped. The range is emptied before it can be claimed again. */
int segment_unlink(const char *path)
{
    char claim[MAXPGPATH];

    if (fallocate(memory, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, find_range(path, claim), RANGE_BYTES) < 0)
        return -1;
    return REAL(unlink)(claim);
}
