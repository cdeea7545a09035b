/*
 * Holds PostgreSQL's own files against the inventory: commit status, multixacts, temporary files and the rest.
 *
 * A block and its sum change in two steps, and some readers take none of PostgreSQL's locks, such as
 * pg_prewarm and pg_read_binary_file. So writers lock the file, and a reader that finds a mismatch
 * looks again under that lock.
 */
#include "shim.h"

#include <sys/stat.h>

/* Begun at 0, so that a hole needs no sum of its own. */
static pg_crc32c sum_of(const char *block)
{
    pg_crc32c sum = 0;

    COMP_CRC32C(sum, block, BLCKSZ);
    return sum;
}

/* Gives how much of the block at `offset` the file has. The rest is zeros. */
static ssize_t read_block(int fd, FileId file, char *block, off_t offset)
{
    const off_t left = inventory_size(file) - offset;
    const ssize_t length = Max(0, Min(left, BLCKSZ));

    memset(block + length, 0, BLCKSZ - length);
    if (length > 0 && (REAL(pread)(fd, block, length, offset) != length || sum_of(block) != inventory_sum(file, offset / BLCKSZ)))
        return fail(EIO);
    return length;
}

static ssize_t unlock(FileId file, ssize_t result)
{
    inventory_unlock(file);
    return result;
}

static ssize_t read_settled_block(int fd, FileId file, char *block, off_t offset)
{
    ssize_t length = read_block(fd, file, block, offset);

    if (length >= 0 && inventory_has(file))
        return length;
    return inventory_lock(file) ? unlock(file, read_block(fd, file, block, offset)) : fail(ESTALE);
}

/* Fails with ESTALE if the file has been removed or replaced, since its sums have gone with it. */
ssize_t checked_read(int fd, FileId file, char *bytes, size_t length, off_t offset)
{
    PGAlignedBlock block;
    size_t done = 0;

    while (done < length) {
        off_t skipped = (offset + done) % BLCKSZ;
        ssize_t present = read_settled_block(fd, file, block.data, offset + done - skipped);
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

static ssize_t write_blocks(int fd, FileId file, const char *bytes, size_t length, off_t offset)
{
    PGAlignedBlock block;

    for (size_t done = 0, piece; done < length; done += piece) {
        const off_t at = offset + done, skipped = at % BLCKSZ;

        piece = Min((size_t) (BLCKSZ - skipped), length - done);
        if (piece < BLCKSZ && read_block(fd, file, block.data, at - skipped) < 0)
            return -1;
        /* Others change a free-space map's hints while it is written, so the copy is both summed and written. */
        memcpy(block.data + skipped, bytes + done, piece);
        errno = ENOSPC;
        if (REAL(pwrite)(fd, block.data + skipped, piece, at) != (ssize_t) piece ||
            inventory_set_sum(file, at / BLCKSZ, sum_of(block.data)) < 0)
            return -1;
        if (at + (off_t) piece > inventory_size(file))
            inventory_set_size(file, at + piece);
    }
    return length;
}

/* Nobody can read a file that has been removed, so what is written to it goes nowhere. */
ssize_t checked_write(int fd, FileId file, const char *bytes, size_t length, off_t offset)
{
    return inventory_lock(file) ? unlock(file, write_blocks(fd, file, bytes, length, offset)) : (ssize_t) length;
}

static int truncate_blocks(int fd, FileId file, off_t size)
{
    PGAlignedBlock block;
    const off_t kept = size % BLCKSZ;

    if ((kept > 0 && read_block(fd, file, block.data, size - kept) < 0) || REAL(ftruncate)(fd, size) < 0)
        return -1;
    inventory_set_size(file, size);
    memset(block.data + kept, 0, BLCKSZ - kept);
    return kept > 0 ? inventory_set_sum(file, size / BLCKSZ, sum_of(block.data)) : 0;
}

int checked_truncate(int fd, FileId file, off_t size)
{
    return inventory_lock(file) ? unlock(file, truncate_blocks(fd, file, size)) : 0;
}

/* For a file that has just been opened. PostgreSQL asks the kernel how long that of a prepared transaction is. */
int checked_require_size(int fd, FileId file)
{
    struct stat status;

    if (!inventory_lock(file))
        return 0;
    if (fstat(fd, &status) < 0 || (S_ISREG(status.st_mode) && status.st_size != inventory_size(file)))
        return unlock(file, fail(EIO));
    return unlock(file, 0);
}
