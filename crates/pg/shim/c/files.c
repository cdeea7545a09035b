/*
 * Replaces the C library's file calls, to send log segments to the ring and relations to the cache,
 * and to check the rest.
 */
#include "replica.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "access/slru.h"

#define DESCRIPTORS_MAX 65536
#define LENGTH_STEP_BYTES (1 << 20)

/*
 * After each invalidation of a relation, PostgreSQL opens and measures every segment up to the one that it needs. So all
 * but the first get a number that the kernel never gives out, and take no system call. A call that is not replaced fails on it.
 */
#define FIRST_UNOPENED (1 << 30)

typedef struct {
    FileKind kind;
    bool is_rationed;
    FileId id;
    XLogRecPtr log_start;
    off_t segment_start;
    PageKey first_page;
    ReadAhead ahead;
    /* Of a placeholder. The kernel's is not used. */
    off_t position;
} OpenFile;

static OpenFile open_files[DESCRIPTORS_MAX], unopened_files[DESCRIPTORS_MAX];
static int spare_unopened[DESCRIPTORS_MAX], spare_count, unopened_made;
static int log_being_read = -1;

static bool is_unopened(int fd)
{
    return fd >= FIRST_UNOPENED && fd - FIRST_UNOPENED < unopened_made;
}

/* NULL for an ordinary one. */
static OpenFile *file_of(int fd)
{
    OpenFile *file = is_unopened(fd) ? &unopened_files[fd - FIRST_UNOPENED] : fd >= 0 && fd < DESCRIPTORS_MAX ? &open_files[fd] : NULL;

    return file != NULL && file->kind != ORDINARY_FILE ? file : NULL;
}

static OpenFile *file_of_kind(int fd, FileKind kind)
{
    OpenFile *file = file_of(fd);

    return file != NULL && file->kind == kind ? file : NULL;
}

bool is_ordinary(int fd)
{
    return file_of(fd) == NULL;
}

static OpenFile *checked_file(int fd)
{
    return file_of_kind(fd, VITAL_FILE) ?: file_of_kind(fd, SCRATCH_FILE);
}

/*
 * PostgreSQL would report the error and go on leading, unable to commit or even to log anyone in.
 * Another incarnation has another directory, and perhaps another disk.
 */
ssize_t insist(FileKind kind, ssize_t result)
{
    if (result < 0 && kind != SCRATCH_FILE && kind != SHARED_MEMORY && (errno == EIO || errno == ENOSPC || errno == EDQUOT || errno == EROFS))
        end_incarnation(errno == EIO ? "a file of its directory is damaged" : "its disk cannot be written");
    return result;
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

/*
 * A start writes four bytes of zeros to pg_subtrans for each transaction since the oldest that is prepared, up to
 * 8 GB, and opens a file for each page. Holes do as well, until the first page that has something in it.
 */
static char unopened_path[MAXPGPATH];
static bool has_written_parents, is_writing_parents;

static bool is_being_zeroed(const char *path, int flags)
{
    return AmStartupProcess() && !has_written_parents && !is_writing_parents && (flags & O_CREAT) &&
           strncmp(path, "pg_subtrans/", 12) == 0;
}

static ssize_t write_parents(const char *bytes, size_t length, off_t offset)
{
    static char made_path[MAXPGPATH];
    int fd;
    ssize_t result;

    has_written_parents = bytes[0] != 0 || memcmp(bytes, bytes + 1, length - 1) != 0;
    if (!has_written_parents && strcmp(made_path, unopened_path) == 0)
        return length;
    is_writing_parents = true;
    fd = open(unopened_path, O_RDWR | O_CREAT, S_IRUSR | S_IWUSR);
    is_writing_parents = false;
    if (fd < 0)
        return -1;
    if (has_written_parents)
        result = pwrite(fd, bytes, length, offset);
    else if ((result = ftruncate(fd, SLRU_PAGES_PER_SEGMENT * BLCKSZ) < 0 ? -1 : (ssize_t) length) > 0)
        strlcpy(made_path, unopened_path, sizeof(made_path));
    close(fd);
    return result;
}

/* -1 if the segment must really be opened, to make it, also from the boot's list, or to say why not. */
static int open_later_segment(const char *path, int flags)
{
    OpenFile file = {.kind = PLACEHOLDER};
    int slot;

    if ((flags & (O_EXCL | O_TRUNC)) || !is_placeholder(path, &file.first_page) || file.first_page.block == 0 ||
        (spare_count == 0 && unopened_made == DESCRIPTORS_MAX) || (file.id = inventory_find(path)).number == 0)
        return -1;
    slot = spare_count > 0 ? spare_unopened[--spare_count] : unopened_made++;
    unopened_files[slot] = file;
    return FIRST_UNOPENED + slot;
}

int open(const char *path, int flags, ...)
{
    OpenFile file = {.kind = ORDINARY_FILE};
    mode_t mode = 0;
    Oid database, relation;
    int fd = open_later_segment(path, flags);

    if (fd >= 0)
        return fd;
    if ((flags & O_CREAT) || (flags & O_TMPFILE) == O_TMPFILE) {
        va_list arguments;

        va_start(arguments, flags);
        mode = va_arg(arguments, mode_t);
        va_end(arguments);
    }
    file.is_rationed = (flags & O_ACCMODE) != O_RDONLY && is_rationed(path);
    /* PostgreSQL has no error code for a temporary file that cannot be made, so its first write fails instead. */
    if (file.is_rationed && (flags & O_CREAT) && strstr(path, "/pgsql_tmp/") == NULL && !disk_admits_scratch(BLCKSZ))
        return fail(ENOSPC);
    if (is_being_zeroed(path, flags)) {
        file.kind = UNOPENED_PARENTS;
        strlcpy(unopened_path, path, sizeof(unopened_path));
        fd = dup(DIRECTORY_FD);
    } else if (is_placeholder(path, &file.first_page)) {
        file.kind = PLACEHOLDER;
        fd = make_if_listed(path) ?: inventory_open(path, file.kind, (flags & ~O_ACCMODE) | O_WRONLY, PLACEHOLDER_MODE, &file.id);
    } else if ((flags & O_ACCMODE) != O_RDONLY && is_log_segment(path, &file.log_start)) {
        file.kind = LOG_SEGMENT;
        if (channel->read_only)
            return fail(EROFS);
        fd = open_log_segment(path, flags);
    } else if (replay_has_begun() && is_log_segment(path, &file.log_start)) {
        file.kind = REPLAYED_SEGMENT;
        fd = dup(DIRECTORY_FD);
    } else if (decoding_has_slot() && is_log_segment(path, &file.log_start)) {
        file.kind = DECODED_SEGMENT;
        fd = decoding_open(file.log_start);
    } else if (IsUnderPostmaster && !AmStartupProcess() && is_log_segment(path, &file.log_start)) {
        messages_begin_reading_log();
        return log_being_read = REAL(open)(path, flags, mode);
    } else if ((file.kind = kind_of_own_file(path)) == VITAL_FILE || file.kind == SCRATCH_FILE) {
        /* Also for reading, since the sum of a block that is partly written needs the rest of it. */
        fd = inventory_open(path, file.kind, flags & O_WRONLY ? (flags & ~(O_ACCMODE | O_APPEND)) | O_RDWR : flags, mode, &file.id);
    } else if (file.kind == SHARED_MEMORY && !IsUnderPostmaster && (flags & O_CREAT)) {
        /* A mapping cannot be checked. The postmaster's is inherited, so it needs no name. */
        return memfd_create("tidemark-segments", 0);
    } else if (file.kind == SHARED_MEMORY) {
        fd = segment_open(path, flags, mode, &file.segment_start);
    } else {
        return REAL(open)(path, flags, mode);
    }
    if (fd >= DESCRIPTORS_MAX) {
        REAL(close)(fd);
        return fail(EMFILE);
    }
    if (fd < 0)
        return insist(file.kind, -1);
    open_files[fd] = file;
    if (file.kind == VITAL_FILE)
        insist(VITAL_FILE, checked_require_size(fd, file.id));
    if ((flags & O_TRUNC) && file.id.number != 0 && ftruncate(fd, 0) < 0) {
        close(fd);
        return -1;
    }
    /* Only a decoder appends, and to files of its own. */
    if ((flags & O_APPEND) && file.kind == SCRATCH_FILE)
        lseek(fd, 0, SEEK_END);
    if ((flags & O_EXCL) && is_own_free_space_map(path, &database, &relation))
        size_free_space_map(fd, path, database, relation);
    return fd;
}

int close(int fd)
{
    OpenFile *file = file_of(fd);

    if (fd == log_being_read) {
        log_being_read = -1;
        messages_end_reading_log();
    }
    if (file != NULL)
        file->kind = ORDINARY_FILE;
    if (file == NULL || !is_unopened(fd))
        return REAL(close)(fd);
    spare_unopened[spare_count++] = fd - FIRST_UNOPENED;
    return 0;
}

static PageKey page_at(PageKey first_page, off_t offset)
{
    first_page.block += offset / BLCKSZ;
    return first_page;
}

static ssize_t read_pages(int fd, char *pages, size_t length, off_t offset)
{
    OpenFile *file = file_of(fd);
    size_t done;

    if (length % BLCKSZ != 0 || offset % BLCKSZ != 0)
        return fail(EINVAL);
    if (replay_is_copying())
        return Min((off_t) length, Max(inventory_size(file->id) - offset, 0));
    for (done = 0; done < length; done += BLCKSZ) {
        PageKey key = page_at(file->first_page, offset + done);
        off_t size;

        read_ahead_note(&file->ahead, key);
        if (!skips_await(key))
            return fetch_abandon();
        if (cache_read(key, pages + done))
            continue;
        size = inventory_size(file->id);
        if (offset + (off_t) done >= size)
            break;
        if (!fetch_page(&file->ahead, key, page_at(file->first_page, size).block, pages + done))
            return fail(EIO);
    }
    return done;
}

/* Nothing relies on the length on the disk. It is for whoever lists the directory, and follows a large file's growth in steps. */
static int resize_placeholder(int fd, off_t size)
{
    const FileId file = file_of(fd)->id;
    const off_t before = inventory_size(file);
    const bool can_wait = before >= LENGTH_STEP_BYTES && size > before && size / LENGTH_STEP_BYTES == before / LENGTH_STEP_BYTES;

    if (!can_wait && is_unopened(fd))
        return insist(PLACEHOLDER, inventory_resize_placeholder(file, size));
    if (!can_wait && REAL(ftruncate)(fd, size) < 0)
        return insist(PLACEHOLDER, -1);
    if (inventory_lock(file)) {
        inventory_set_size(file, size);
        inventory_unlock(file);
    }
    return 0;
}

static ssize_t write_pages(int fd, const char *pages, size_t length, off_t offset, bool is_copy)
{
    PageKey first_page = file_of(fd)->first_page;
    const off_t end = offset + length, size = inventory_size(file_of(fd)->id);

    if (length % BLCKSZ != 0 || offset % BLCKSZ != 0)
        return fail(EINVAL);
    if (is_copy && replay_is_copying())
        return resize_placeholder(fd, end) ?: (ssize_t) length;
    /* An extension can be refused with no harm, where a changed page has to go somewhere. */
    if (end > size && !channel->replica && !disk_admits_pages(length))
        return fail(ENOSPC);
    if (end > size)
        room_check_extension();
    if (size == 0 && first_page.block == 0 && !note_new_file(first_page))
        return fail(ENOMEM);
    for (size_t done = 0; done < length; done += BLCKSZ) {
        PageKey key = page_at(first_page, offset + done);

        if (!cache_write(key, pages + done, pin_of(key, pages + done, is_copy)))
            return insist(PLACEHOLDER, -1);
    }
    if (end > size)
        pacing_note_extension();
    /* Only the holder of the relation's extension lock writes past the end, so this never shrinks. */
    if (end > size && resize_placeholder(fd, end) < 0)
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
    OpenFile *checked = checked_file(fd);

    if (checked)
        return insist(checked->kind, checked_read(fd, checked->id, bytes, length, offset));
    if (file_of_kind(fd, PLACEHOLDER))
        return read_pages(fd, bytes, length, offset);
    if (file_of_kind(fd, DECODED_SEGMENT))
        return decoding_read(bytes, length, open_files[fd].log_start + offset);
    if (file_of_kind(fd, REPLAYED_SEGMENT))
        return replay_read(bytes, length, open_files[fd].log_start + offset);
    return REAL(pread)(fd, bytes, length, offset);
}

ssize_t pwrite(int fd, const void *bytes, size_t length, off_t offset)
{
    OpenFile *checked = checked_file(fd);

    if (checked && checked->is_rationed && !disk_admits_scratch(length))
        return fail(ENOSPC);
    if (checked)
        return insist(checked->kind, checked_write(fd, checked->id, bytes, length, offset));
    if (file_of_kind(fd, PLACEHOLDER))
        return write_pages(fd, bytes, length, offset, false);
    if (file_of_kind(fd, LOG_SEGMENT))
        return insist(LOG_SEGMENT, write_log(fd, bytes, length, offset));
    if (file_of_kind(fd, UNOPENED_PARENTS))
        return insist(VITAL_FILE, write_parents(bytes, length, offset));
    return REAL(pwrite)(fd, bytes, length, offset);
}

/* This is how PostgreSQL asks for the size of a relation. */
off_t lseek(int fd, off_t offset, int whence)
{
    OpenFile *placeholder = file_of_kind(fd, PLACEHOLDER);

    if (placeholder) {
        offset += whence == SEEK_END ? inventory_size(placeholder->id) : whence == SEEK_CUR ? placeholder->position : 0;
        return offset < 0 || whence > SEEK_END ? fail(EINVAL) : (placeholder->position = offset);
    }
    if (whence == SEEK_END && checked_file(fd))
        return REAL(lseek)(fd, inventory_size(open_files[fd].id) + offset, SEEK_SET);
    return REAL(lseek)(fd, offset, whence);
}

static ssize_t advance(int fd, ssize_t done)
{
    return done > 0 && lseek(fd, done, SEEK_CUR) < 0 ? -1 : done;
}

/* CREATE DATABASE copies files with read and write, and a few small ones know no other way. */
ssize_t read(int fd, void *bytes, size_t length)
{
    if (file_of_kind(fd, PLACEHOLDER) || checked_file(fd))
        return advance(fd, pread(fd, bytes, length, lseek(fd, 0, SEEK_CUR)));
    return REAL(read)(fd, bytes, length);
}

ssize_t write(int fd, const void *bytes, size_t length)
{
    if (fd == STDERR_FILENO)
        return messages_write(bytes, length);
    /* The zeros of a new segment. */
    if (file_of_kind(fd, SHARED_MEMORY))
        return length;
    if (file_of_kind(fd, PLACEHOLDER))
        return advance(fd, write_pages(fd, bytes, length, lseek(fd, 0, SEEK_CUR), true));
    if (checked_file(fd))
        return advance(fd, pwrite(fd, bytes, length, lseek(fd, 0, SEEK_CUR)));
    return REAL(write)(fd, bytes, length);
}

void *mmap(void *address, size_t bytes, int protection, int flags, int fd, off_t offset)
{
    if (file_of_kind(fd, SHARED_MEMORY))
        return segment_map(fd, open_files[fd].segment_start, bytes);
    return map_for_huge_pages(address, bytes, protection, flags, fd, offset);
}

int posix_fadvise(int fd, off_t offset, off_t length, int advice)
{
    off_t size;

    if (!file_of_kind(fd, PLACEHOLDER))
        return REAL(posix_fadvise)(fd, offset, length, advice);
    size = inventory_size(file_of(fd)->id);
    if (advice == POSIX_FADV_WILLNEED && offset < size)
        prefetch_pages(page_at(file_of(fd)->first_page, offset), Max(Min(length, size - offset) / BLCKSZ, 1));
    return 0;
}

/*
 * A block that comes back after a truncation, or under a reused file number, is another page.
 * Pages are forgotten only once they are gone, as one that is pinned may exist nowhere else.
 */
static int forget_if_gone(int result, PageKey first_page, off_t new_size, off_t old_size)
{
    if (result == 0 && new_size < old_size)
        cache_forget(page_at(first_page, new_size), (old_size - new_size + BLCKSZ - 1) / BLCKSZ);
    return result;
}

int ftruncate(int fd, off_t size)
{
    OpenFile *checked = checked_file(fd);
    off_t before;

    if (checked)
        return insist(checked->kind, checked_truncate(fd, checked->id, size));
    if (!file_of_kind(fd, PLACEHOLDER))
        return REAL(ftruncate)(fd, size);
    before = inventory_size(file_of(fd)->id);
    /* A stop that finds an unlogged table gone waits for the commit that has removed it. */
    if (OidIsValid(MyDatabaseId) && !channel->read_only)
        ring_publish();
    return forget_if_gone(resize_placeholder(fd, size), file_of(fd)->first_page, size, before);
}

/* PostgreSQL would empty them next, one by one, and each would cost a search of the cache. */
static void empty_later_segments(const char *path, PageKey first_page)
{
    const off_t segment_bytes = (off_t) RELSEG_SIZE * BLCKSZ;
    off_t end = 0;

    for (uint32 segment = 1;; segment++) {
        char later[MAXPGPATH];
        struct stat file;

        snprintf(later, sizeof(later), "%s.%u", path, segment);
        if (stat(later, &file) < 0 || file.st_size == 0 || inventory_put_placeholder(later, 0) < 0)
            break;
        end = segment * segment_bytes + file.st_size;
    }
    forget_if_gone(0, first_page, segment_bytes, end);
}

/* PostgreSQL calls it only to remove a relation's file. */
int truncate(const char *path, off_t size)
{
    int fd = open(path, O_WRONLY), result = fd < 0 ? -1 : ftruncate(fd, size);

    if (result == 0 && size == 0 && file_of_kind(fd, PLACEHOLDER) && file_of(fd)->first_page.block == 0)
        empty_later_segments(path, file_of(fd)->first_page);
    note_removal(path);
    if (fd >= 0)
        close(fd);
    return result;
}

int unlink(const char *path)
{
    const FileKind kind = kind_of_file(path);

    /* Emptied first, so that its pages are forgotten before its name can be used again. */
    if (kind == PLACEHOLDER && truncate(path, 0) < 0)
        return -1;
    if (kind == SHARED_MEMORY && IsUnderPostmaster)
        return segment_unlink(path);
    return is_in_inventory(kind) ? inventory_unlink(path) : REAL(unlink)(path);
}

int rename(const char *from, const char *to)
{
    const FileKind kind = kind_of_file(to);

    return is_in_inventory(kind) ? insist(kind, inventory_rename(from, to)) : slots_rename(from, to);
}
