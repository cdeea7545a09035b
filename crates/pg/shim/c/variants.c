/*
 * The other ways to do what files.c and names.c replace. Each leads there or fails, so none gets past the cache.
 *
 * src/imports.rs refuses a PostgreSQL that calls one which is neither here nor known to be harmless.
 */
#include "shim.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>

/* An error fails the whole call, since the caller would only meet it again with the rest. */
static ssize_t piece_by_piece(bool writes, int fd, const struct iovec *pieces, int count, off_t offset)
{
    ssize_t done = 0;

    for (const struct iovec *piece = pieces; piece < pieces + count; piece++) {
        ssize_t length = writes ? pwrite(fd, piece->iov_base, piece->iov_len, offset + done)
                                : pread(fd, piece->iov_base, piece->iov_len, offset + done);

        if (length < 0)
            return -1;
        done += length;
        if ((size_t) length < piece->iov_len)
            break;
    }
    return done;
}

ssize_t preadv(int fd, const struct iovec *pieces, int count, off_t offset)
{
    return is_ordinary(fd) ? REAL(preadv)(fd, pieces, count, offset) : piece_by_piece(false, fd, pieces, count, offset);
}

ssize_t pwritev(int fd, const struct iovec *pieces, int count, off_t offset)
{
    return is_ordinary(fd) ? REAL(pwritev)(fd, pieces, count, offset) : piece_by_piece(true, fd, pieces, count, offset);
}

/* A block that was only allocated would be asked of a pageserver. On this answer, PostgreSQL writes zeros. */
int posix_fallocate(int fd, off_t offset, off_t length)
{
    return is_ordinary(fd) ? REAL(posix_fallocate)(fd, offset, length) : EOPNOTSUPP;
}

ssize_t copy_file_range(int from, off64_t *from_offset, int to, off64_t *to_offset, size_t length, unsigned int flags)
{
    if (!is_ordinary(from) || !is_ordinary(to))
        return fail(EOPNOTSUPP);
    return REAL(copy_file_range)(from, from_offset, to, to_offset, length, flags);
}

/* What a fortified program calls when it knows the size of its buffer. */
ssize_t __read_chk(int fd, void *bytes, size_t length, size_t room)
{
    if (length > room)
        abort();
    return read(fd, bytes, length);
}

/* What a program calls that was built for a C library before 2.33, as conda-forge's are. */
int __xstat(int layout pg_attribute_unused(), const char *path, struct stat *file)
{
    return stat(path, file);
}

int __lxstat(int layout pg_attribute_unused(), const char *path, struct stat *file)
{
    return lstat(path, file);
}
