/*
 * Checksums for PostgreSQL's own files: commit status, multixacts, temporary files and the rest.
 *
 * Each has a file of sums, one for each block, that is named after its inode and so follows it
 * through a rename.
 *
 * A block and its sum change in two steps, and some readers take none of PostgreSQL's locks, such as
 * pg_prewarm and pg_read_binary_file. So writers share a lock on the sums, and a reader that finds a
 * mismatch looks again with that lock to itself.
 */
#include "shim.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "port/pg_crc32c.h"

static void sums_path(char *path, const struct stat *file)
{
    snprintf(path, MAXPGPATH, SUMS_DIRECTORY "/" UINT64_FORMAT, (uint64) file->st_ino);
}

/* Begun at 0, so that a hole in the file matches a hole in its sums. */
static pg_crc32c sum_of(char *block, size_t length)
{
    pg_crc32c sum = 0;

    memset(block + length, 0, BLCKSZ - length);
    COMP_CRC32C(sum, block, BLCKSZ);
    return sum;
}

static off_t sum_offset(off_t offset)
{
    return offset / BLCKSZ * sizeof(pg_crc32c);
}

/* Gives how much of the block at `offset` the file has. */
static ssize_t read_block(int fd, int sums, char *block, off_t offset)
{
    ssize_t length = REAL(pread)(fd, block, BLCKSZ, offset);
    pg_crc32c sum = 0;

    if (length < 0 || REAL(pread)(sums, &sum, sizeof(sum), sum_offset(offset)) < 0)
        return -1;
    return sum == sum_of(block, length) ? length : fail(EIO);
}

static int lock(int sums, int mode)
{
    while (flock(sums, mode) < 0)
        if (errno != EINTR)
            return -1;
    return 0;
}

static ssize_t unlock(int sums, ssize_t result)
{
    int error = errno;

    flock(sums, LOCK_UN);
    errno = error;
    return result;
}

static ssize_t read_settled_block(int fd, int sums, char *block, off_t offset)
{
    ssize_t length = read_block(fd, sums, block, offset);

    return length >= 0 || lock(sums, LOCK_EX) < 0 ? length : unlock(sums, read_block(fd, sums, block, offset));
}

static bool write_sum(int sums, char *block, size_t length, off_t offset)
{
    pg_crc32c sum = sum_of(block, length);

    return REAL(pwrite)(sums, &sum, sizeof(sum), sum_offset(offset)) == sizeof(sum);
}

/* Call it while `fd` is open, so that the inode cannot have become another file's. */
bool checked_drop_if_unlinked(int fd)
{
    char path[MAXPGPATH];
    struct stat file;

    if (fstat(fd, &file) < 0 || file.st_nlink > 0)
        return false;
    sums_path(path, &file);
    unlinkat(DIRECTORY_FD, path, 0);
    return true;
}

int checked_open_sums(int fd, int flags)
{
    char path[MAXPGPATH];
    struct stat file;

    if (fstat(fd, &file) < 0)
        return -1;
    sums_path(path, &file);
    return openat(DIRECTORY_FD, path, O_RDWR | O_CREAT | O_CLOEXEC | (flags & O_EXCL ? O_TRUNC : 0), S_IRUSR | S_IWUSR);
}

ssize_t checked_read(int fd, int sums, char *bytes, size_t length, off_t offset)
{
    PGAlignedBlock block;
    size_t done = 0;

    while (done < length) {
        off_t skipped = (offset + done) % BLCKSZ;
        ssize_t present = read_settled_block(fd, sums, block.data, offset + done - skipped);
        size_t piece;

        if (present < 0)
            return -1;
        if (present <= skipped)
            break;
        piece = Min((size_t) (present - skipped), length - done);
        memcpy(bytes + done, block.data + skipped, piece);
        done += piece;
    }
    return done;
}

static ssize_t write_blocks(int fd, int sums, const char *bytes, size_t length, off_t offset)
{
    PGAlignedBlock block;

    for (size_t done = 0, piece; done < length; done += piece) {
        off_t skipped = (offset + done) % BLCKSZ;

        piece = Min((size_t) (BLCKSZ - skipped), length - done);
        if (piece < BLCKSZ && read_block(fd, sums, block.data, offset + done - skipped) < 0)
            return -1;
        /* Others change a free-space map's hints while it is written, so the copy is both summed and written. */
        memcpy(block.data + skipped, bytes + done, piece);
        errno = ENOSPC;
        if (!write_sum(sums, block.data, BLCKSZ, offset + done) ||
            REAL(pwrite)(fd, block.data + skipped, piece, offset + done) != (ssize_t) piece)
            return -1;
    }
    return length;
}

ssize_t checked_write(int fd, int sums, const char *bytes, size_t length, off_t offset)
{
    return lock(sums, LOCK_SH) < 0 ? -1 : unlock(sums, write_blocks(fd, sums, bytes, length, offset));
}

static int truncate_blocks(int fd, int sums, off_t size)
{
    PGAlignedBlock block;
    off_t kept = size % BLCKSZ;

    if (kept > 0 && (read_block(fd, sums, block.data, size - kept) < 0 || !write_sum(sums, block.data, kept, size)))
        return -1;
    return REAL(ftruncate)(fd, size) < 0 ? -1 : REAL(ftruncate)(sums, sum_offset(size + BLCKSZ - 1));
}

int checked_truncate(int fd, int sums, off_t size)
{
    return lock(sums, LOCK_SH) < 0 ? -1 : unlock(sums, truncate_blocks(fd, sums, size));
}

/* For a file that is read through the C library's streams, which bypass the shim. */
bool checked_is_intact(int fd, int sums)
{
    PGAlignedBlock block;
    ssize_t length = BLCKSZ;

    for (off_t offset = 0; length > 0; offset += BLCKSZ)
        length = read_settled_block(fd, sums, block.data, offset);
    return length == 0;
}

/* For a file that has just been written in that way, and is still in the kernel's cache. */
bool checked_take_sums(int fd, int sums)
{
    PGAlignedBlock block;
    ssize_t length;

    for (off_t offset = 0; (length = REAL(pread)(fd, block.data, BLCKSZ, offset)) > 0; offset += BLCKSZ)
        if (!write_sum(sums, block.data, length, offset))
            return false;
    return length == 0;
}
