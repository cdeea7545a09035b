/*
 * Preloaded into each node, and into the PostgreSQL that it starts: a disk and a wall clock that
 * misbehave. The harness turns the dials, in a file that all the node's processes map.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

/* As `Dial` in hardware.rs, which says what they mean. */
enum dial { CLOCK_AHEAD_SECONDS, NO_SPACE, NO_OVERWRITES, SYNCS_FAIL, DISK_HANGS, READS_LIE, DIALS };

static const int64_t at_rest[DIALS];
static const volatile int64_t *dials = at_rest;
static char disk[PATH_MAX], library[PATH_MAX];
/* Copies, since PostgreSQL overwrites its environment. */
static char *inherited[8];
static size_t inherited_count;

#define NEXT(name) \
    ({ \
        static __typeof__(name) *next; \
        next ? next : (next = (__typeof__(name) *) dlsym(RTLD_NEXT, #name)); \
    })

static int (*next_execvp)(const char *, char *const[]);

__attribute__((constructor)) static void attach(void)
{
    next_execvp = NEXT(execvp);
    for (char **entry = environ; *entry && inherited_count < 8; entry++)
        if (strncmp(*entry, "CHAOS_", 6) == 0)
            inherited[inherited_count++] = strdup(*entry);
    if (!getenv("CHAOS_DIALS") || !getenv("CHAOS_DISK") || !getenv("CHAOS_LIBRARY"))
        return;
    snprintf(disk, sizeof disk, "%s", getenv("CHAOS_DISK"));
    snprintf(library, sizeof library, "%s", getenv("CHAOS_LIBRARY"));

    int file = open(getenv("CHAOS_DIALS"), O_RDONLY | O_CLOEXEC);
    void *mapped = mmap(NULL, sizeof at_rest, PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED)
        abort();
    dials = mapped;
    close(file);
}

/* A node gives its children a clean environment. This runs after a fork, so it allocates nothing. */
int execvp(const char *program, char *const arguments[])
{
    size_t count = 0;
    while (environ[count])
        count++;
    char *environment[count + inherited_count + 2], preload[2 * PATH_MAX];
    const char *others = getenv("LD_PRELOAD");
    snprintf(preload, sizeof preload, "LD_PRELOAD=%s %s", others ? others : "", library);

    size_t length = 0;
    for (size_t i = 0; i < count; i++)
        if (strncmp(environ[i], "LD_PRELOAD=", 11) != 0 && strncmp(environ[i], "CHAOS_", 6) != 0)
            environment[length++] = environ[i];
    for (size_t i = 0; i < inherited_count; i++)
        environment[length++] = inherited[i];
    environment[length++] = preload;
    environment[length] = NULL;

    char **before = environ;
    environ = environment;
    next_execvp(program, arguments);
    environ = before;
    return -1;
}

/* The wall clock. The boot clock and the monotonic one cannot be set on a real machine either. */

int clock_gettime(clockid_t clock, struct timespec *now)
{
    int result = NEXT(clock_gettime)(clock, now);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        now->tv_sec += dials[CLOCK_AHEAD_SECONDS];
    return result;
}

int gettimeofday(struct timeval *restrict now, void *restrict zone)
{
    int result = NEXT(gettimeofday)(now, zone);
    now->tv_sec += dials[CLOCK_AHEAD_SECONDS];
    return result;
}

time_t time(time_t *copy)
{
    time_t now = NEXT(time)(NULL) + dials[CLOCK_AHEAD_SECONDS];
    return copy ? *copy = now : now;
}

/* The disk. The node's log and its configuration are on another, so that it can say what is wrong. */

static bool is_on_disk(int fd)
{
    char link[32], path[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    ssize_t length = fd > STDERR_FILENO ? readlink(link, path, sizeof path - 1) : -1;
    if (length < 0)
        return false;
    path[length] = '\0';
    return strncmp(path, disk, strlen(disk)) == 0 && !strstr(path, "/config/");
}

static bool suffers(enum dial dial, int fd)
{
    return dials[dial] && is_on_disk(fd);
}

static void wait_for_disk(int fd)
{
    if (suffers(DISK_HANGS, fd))
        while (dials[DISK_HANGS])
            usleep(2000);
}

static int fail(int error)
{
    errno = error;
    return -1;
}

/* An offset of -1 is the file's own. A sparse file may need space wherever it is written. */
static bool lacks_space(int fd, size_t count, off_t offset)
{
    struct stat file;

    wait_for_disk(fd);
    if (!suffers(NO_SPACE, fd) || fstat(fd, &file) != 0)
        return false;
    if (offset < 0)
        offset = fcntl(fd, F_GETFL) & O_APPEND ? file.st_size : lseek(fd, 0, SEEK_CUR);
    return dials[NO_OVERWRITES] || offset + (off_t) count > file.st_size ||
        file.st_blocks * 512 < file.st_size;
}

/* A disk that fills up takes what fits, and refuses the rest. */
static size_t part_that_fits(size_t count)
{
    static __thread unsigned attempts;

    return attempts++ % 2 ? 0 : count / 2;
}

ssize_t write(int fd, const void *bytes, size_t count)
{
    if (lacks_space(fd, count, -1) && !(count = part_that_fits(count)))
        return fail(ENOSPC);
    return NEXT(write)(fd, bytes, count);
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t offset)
{
    if (lacks_space(fd, count, offset) && !(count = part_that_fits(count)))
        return fail(ENOSPC);
    return NEXT(pwrite)(fd, bytes, count, offset);
}

ssize_t writev(int fd, const struct iovec *parts, int count)
{
    return lacks_space(fd, 1, -1) ? fail(ENOSPC) : NEXT(writev)(fd, parts, count);
}

ssize_t pwritev(int fd, const struct iovec *parts, int count, off_t offset)
{
    return lacks_space(fd, 1, offset) ? fail(ENOSPC) : NEXT(pwritev)(fd, parts, count, offset);
}

int fallocate(int fd, int mode, off_t offset, off_t length)
{
    if (!(mode & FALLOC_FL_PUNCH_HOLE) && lacks_space(fd, length, offset))
        return fail(ENOSPC);
    return NEXT(fallocate)(fd, mode, offset, length);
}

int posix_fallocate(int fd, off_t offset, off_t length)
{
    return lacks_space(fd, length, offset) ? ENOSPC : NEXT(posix_fallocate)(fd, offset, length);
}

int mkdir(const char *path, mode_t mode)
{
    if (dials[NO_SPACE] && access(path, F_OK) != 0)
        return fail(ENOSPC);
    return NEXT(mkdir)(path, mode);
}

int fsync(int fd)
{
    wait_for_disk(fd);
    return suffers(SYNCS_FAIL, fd) ? fail(EIO) : NEXT(fsync)(fd);
}

int fdatasync(int fd)
{
    wait_for_disk(fd);
    return suffers(SYNCS_FAIL, fd) ? fail(EIO) : NEXT(fdatasync)(fd);
}

static ssize_t after_reading(int fd, unsigned char *bytes, ssize_t count)
{
    if (count > 0 && suffers(READS_LIE, fd) && random() % 2)
        bytes[random() % count] ^= 1 << random() % 8;
    return count;
}

ssize_t read(int fd, void *bytes, size_t count)
{
    wait_for_disk(fd);
    return after_reading(fd, bytes, NEXT(read)(fd, bytes, count));
}

ssize_t pread(int fd, void *bytes, size_t count, off_t offset)
{
    wait_for_disk(fd);
    return after_reading(fd, bytes, NEXT(pread)(fd, bytes, count, offset));
}

/* Rust calls these by their other names. */
__typeof__(pread64) pread64 __attribute__((alias("pread")));
__typeof__(pwrite64) pwrite64 __attribute__((alias("pwrite")));
__typeof__(pwritev64) pwritev64 __attribute__((alias("pwritev")));
__typeof__(fallocate64) fallocate64 __attribute__((alias("fallocate")));
__typeof__(posix_fallocate64) posix_fallocate64 __attribute__((alias("posix_fallocate")));
