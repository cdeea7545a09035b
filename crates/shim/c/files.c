/* Replaces the C library's file calls, to send log segments to the ring and relations to the cache. */
#include "shim.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "access/xlog_internal.h"
#include "common/relpath.h"

#define DESCRIPTORS_MAX 65536

/* Opened and created for writing only, so that a read which bypasses the shim fails. */
#define PLACEHOLDER_MODE S_IWUSR

typedef enum { ORDINARY_FILE, LOG_SEGMENT, PLACEHOLDER } FileKind;

typedef struct {
    FileKind kind;
    XLogRecPtr log_start;
    PageKey first_page;
    ReadAhead ahead;
} OpenFile;

static OpenFile open_files[DESCRIPTORS_MAX];

static OpenFile *file_of_kind(int fd, FileKind kind)
{
    return fd >= 0 && fd < DESCRIPTORS_MAX && open_files[fd].kind == kind ? &open_files[fd] : NULL;
}

static int fail(int error)
{
    errno = error;
    return -1;
}

static bool skip_text(const char **path, const char *text)
{
    size_t length = strlen(text);

    return strncmp(*path, text, length) == 0 && (*path += length, true);
}

static bool skip_number(const char **path, uint32 *number)
{
    return isdigit((unsigned char) **path) && (*number = strtoul(*path, (char **) path, 10), true);
}

/* Temporary relations and free-space maps are not logged, and stay ordinary files. */
static bool is_placeholder(const char *path, PageKey *first_page)
{
    uint32 segment = 0;

    first_page->database = InvalidOid;
    if (!skip_text(&path, "global/") &&
        !(skip_text(&path, "base/") && skip_number(&path, &first_page->database) && skip_text(&path, "/")))
        return false;
    if (!skip_number(&path, &first_page->number))
        return false;
    first_page->fork = skip_text(&path, "_vm")     ? VISIBILITYMAP_FORKNUM
                       : skip_text(&path, "_init") ? INIT_FORKNUM
                                                   : MAIN_FORKNUM;
    if (skip_text(&path, ".") && !skip_number(&path, &segment))
        return false;
    first_page->block = segment * RELSEG_SIZE;
    return *path == '\0';
}

static bool is_log_segment(const char *path, XLogRecPtr *start)
{
    TimeLineID timeline;
    XLogSegNo segment;

    if (!skip_text(&path, XLOGDIR "/") || !IsXLogFileName(path))
        return false;
    XLogFromFileName(path, &timeline, &segment, DEFAULT_XLOG_SEG_SIZE);
    *start = segment * DEFAULT_XLOG_SEG_SIZE;
    return true;
}

bool is_unlogged(PageKey key)
{
    char path[MAXPGPATH];

    snprintf(path, sizeof(path), "base/%u/%u_init", key.database, key.number);
    return access(path, F_OK) == 0;
}

/* Made here on first use, so that PostgreSQL does not stop to make one while all commits wait. */
static int open_log_segment(const char *path, int flags)
{
    int fd = REAL(open)(path, flags | O_CREAT, S_IRUSR | S_IWUSR);

    if (fd >= 0 && REAL(ftruncate)(fd, DEFAULT_XLOG_SEG_SIZE) < 0) {
        REAL(close)(fd);
        return -1;
    }
    return fd;
}

int open(const char *path, int flags, ...)
{
    OpenFile file = {.kind = ORDINARY_FILE};
    mode_t mode = 0;
    int fd;

    if ((flags & O_CREAT) || (flags & O_TMPFILE) == O_TMPFILE) {
        va_list arguments;

        va_start(arguments, flags);
        mode = va_arg(arguments, mode_t);
        va_end(arguments);
    }
    if (is_placeholder(path, &file.first_page)) {
        file.kind = PLACEHOLDER;
        fd = REAL(open)(path, (flags & ~O_ACCMODE) | O_WRONLY, PLACEHOLDER_MODE);
    } else if ((flags & O_ACCMODE) != O_RDONLY && is_log_segment(path, &file.log_start)) {
        file.kind = LOG_SEGMENT;
        fd = channel->read_only ? fail(EROFS) : open_log_segment(path, flags);
    } else {
        return REAL(open)(path, flags, mode);
    }
    if (fd >= DESCRIPTORS_MAX) {
        REAL(close)(fd);
        return fail(EMFILE);
    }
    if (fd >= 0)
        open_files[fd] = file;
    return fd;
}

int close(int fd)
{
    if (file_of_kind(fd, PLACEHOLDER) || file_of_kind(fd, LOG_SEGMENT))
        open_files[fd].kind = ORDINARY_FILE;
    return REAL(close)(fd);
}

/* The real PG_VERSION names a version that no PostgreSQL accepts. */
FILE *fopen(const char *path, const char *mode)
{
    static char version[] = PG_MAJORVERSION "\n";
    const char *name = path;

    if (DataDir != NULL && skip_text(&name, DataDir) && strcmp(name, "/PG_VERSION") == 0)
        return fmemopen(version, strlen(version), "r");
    return REAL(fopen)(path, mode);
}

static PageKey page_at(PageKey first_page, off_t offset)
{
    first_page.block += offset / BLCKSZ;
    return first_page;
}

static ssize_t read_pages(int fd, char *pages, size_t length, off_t offset)
{
    OpenFile *file = &open_files[fd];
    size_t done;

    if (length % BLCKSZ != 0 || offset % BLCKSZ != 0)
        return fail(EINVAL);
    for (done = 0; done < length; done += BLCKSZ) {
        PageKey key = page_at(file->first_page, offset + done);
        struct stat placeholder;

        read_ahead_note(&file->ahead, key);
        if (cache_read(key, pages + done))
            continue;
        if (fstat(fd, &placeholder) < 0)
            return -1;
        if (offset + (off_t) done >= placeholder.st_size)
            break;
        fetch_page(&file->ahead, key, page_at(file->first_page, placeholder.st_size).block, pages + done);
    }
    return done;
}

static ssize_t write_pages(int fd, const char *pages, size_t length, off_t offset)
{
    off_t end = offset + length;
    struct stat placeholder;

    if (length % BLCKSZ != 0 || offset % BLCKSZ != 0)
        return fail(EINVAL);
    if (fstat(fd, &placeholder) < 0)
        return -1;
    for (size_t done = 0; done < length; done += BLCKSZ)
        if (!cache_write(page_at(open_files[fd].first_page, offset + done), pages + done))
            return -1;
    /* Only the holder of the relation's extension lock writes past the end, so this never shrinks. */
    if (end > placeholder.st_size && REAL(ftruncate)(fd, end) < 0)
        return -1;
    return length;
}

/*
 * Every commit queues for this write, so the local file gets only what PostgreSQL reads back: the
 * record of a prepared transaction, and the first page of its segment.
 */
static ssize_t write_log(int fd, const char *pages, size_t length, off_t offset)
{
    ssize_t local_length = channel->preparing > 0 ? length : offset == 0 ? XLOG_BLCKSZ : 0;

    if (length % XLOG_BLCKSZ != 0 || offset % XLOG_BLCKSZ != 0)
        return fail(EINVAL);
    errno = ENOSPC;
    if (local_length > 0 && REAL(pwrite)(fd, pages, local_length, offset) != local_length)
        return -1;
    ring_write(pages, length, open_files[fd].log_start + offset);
    return length;
}

ssize_t pread(int fd, void *bytes, size_t length, off_t offset)
{
    return file_of_kind(fd, PLACEHOLDER) ? read_pages(fd, bytes, length, offset)
                                         : REAL(pread)(fd, bytes, length, offset);
}

ssize_t pwrite(int fd, const void *bytes, size_t length, off_t offset)
{
    if (file_of_kind(fd, PLACEHOLDER))
        return write_pages(fd, bytes, length, offset);
    if (file_of_kind(fd, LOG_SEGMENT))
        return write_log(fd, bytes, length, offset);
    return REAL(pwrite)(fd, bytes, length, offset);
}

static ssize_t advance(int fd, ssize_t done)
{
    return done > 0 && lseek(fd, done, SEEK_CUR) < 0 ? -1 : done;
}

/* CREATE DATABASE copies files with read and write. */
ssize_t read(int fd, void *bytes, size_t length)
{
    return file_of_kind(fd, PLACEHOLDER) ? advance(fd, read_pages(fd, bytes, length, lseek(fd, 0, SEEK_CUR)))
                                         : REAL(read)(fd, bytes, length);
}

ssize_t write(int fd, const void *bytes, size_t length)
{
    return file_of_kind(fd, PLACEHOLDER) ? advance(fd, write_pages(fd, bytes, length, lseek(fd, 0, SEEK_CUR)))
                                         : REAL(write)(fd, bytes, length);
}

int posix_fadvise(int fd, off_t offset, off_t length, int advice)
{
    struct stat placeholder;

    if (!file_of_kind(fd, PLACEHOLDER))
        return REAL(posix_fadvise)(fd, offset, length, advice);
    if (advice == POSIX_FADV_WILLNEED && fstat(fd, &placeholder) == 0 && offset < placeholder.st_size)
        prefetch_page(page_at(open_files[fd].first_page, offset));
    return 0;
}

/*
 * A block that comes back after a truncation, or under a reused file number, is another page.
 * Pages are forgotten only once they are gone, as one that is pinned may exist nowhere else.
 */
static int forget_if_gone(int result, PageKey first_page, off_t new_size, off_t old_size)
{
    for (off_t offset = new_size; result == 0 && offset < old_size; offset += BLCKSZ)
        cache_forget(page_at(first_page, offset));
    return result;
}

int ftruncate(int fd, off_t size)
{
    struct stat before;

    if (!file_of_kind(fd, PLACEHOLDER))
        return REAL(ftruncate)(fd, size);
    if (fstat(fd, &before) < 0)
        return -1;
    return forget_if_gone(REAL(ftruncate)(fd, size), open_files[fd].first_page, size, before.st_size);
}

int truncate(const char *path, off_t size)
{
    PageKey first_page;
    struct stat before;

    if (!is_placeholder(path, &first_page))
        return REAL(truncate)(path, size);
    if (stat(path, &before) < 0)
        return -1;
    return forget_if_gone(REAL(truncate)(path, size), first_page, size, before.st_size);
}

/* Emptied first, so that its pages are forgotten before its name can be used again. */
int unlink(const char *path)
{
    PageKey first_page;

    if (is_placeholder(path, &first_page) && truncate(path, 0) < 0)
        return -1;
    return REAL(unlink)(path);
}
