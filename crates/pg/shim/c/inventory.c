/*
 * Which files the data directory has, how long each is, and the sum of each of its blocks.
 *
 * All of that is kept in shared memory, so the disk is believed for none of it. A file that is listed here and that
 * the disk does not give is an I/O error, and a file that only the disk has does not exist.
 *
 * The postmaster reads files before there are any of PostgreSQL's locks, so these are the C library's.
 */
#include "shim.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "common/hashfn.h"
#include "common/string.h"

/* Unused entries take no memory. Temporary files, which any role can make, leave half of them to the others. */
#define ENTRIES_MAX (1u << 24)
#define BUCKETS (1u << 18)
#define LOCKS 1024

/* The longest is that of a spilled transaction, under a slot's name. */
#define PATH_BYTES 126
#define INIT_SUFFIX "_init"
#define INLINE_SUMS 8

/* Each entry's share of the sparse file that has its other sums. PostgreSQL begins a new file after 1 GB. */
#define SUMS_BYTES_MAX ((off_t) 1 << 24)

/* Entry 0 is never used. All of an entry is changed under the lock of its bucket. */
typedef struct {
    uint32 next;
    /* Grows when the file loses its name. */
    _Atomic uint32 generation;
    _Atomic off_t size;
    _Atomic pg_crc32c first_sums[INLINE_SUMS];
    char path[PATH_BYTES];
    /* Of an init fork: its sequence has been used, and its relation is among the channel's `unlogged_in_use`. */
    bool is_marked, is_counted;
} Entry;

static struct {
    pthread_mutex_t spares_lock;
    uint32 first_spare, entries_made, entries_used;
    pthread_mutex_t locks[LOCKS];
    uint32 buckets[BUCKETS];
    Entry entries[ENTRIES_MAX];
} *inventory;

static int later_sums;

static void acquire(pthread_mutex_t *lock)
{
    if (pthread_mutex_lock(lock) != 0)
        end_incarnation("a process has died while it changed a file");
}

static pthread_mutex_t *lock_of(uint32 bucket)
{
    return &inventory->locks[bucket % LOCKS];
}

static int release(uint32 bucket, int result)
{
    pthread_mutex_unlock(lock_of(bucket));
    return result;
}

static size_t length_without_init(const char *path)
{
    return strlen(path) - (pg_str_endswith(path, INIT_SUFFIX) ? strlen(INIT_SUFFIX) : 0);
}

/* An init fork is in the bucket of its main fork, so one lock covers both. */
static uint32 bucket_of(const char *path)
{
    path = within_directory(path);
    return hash_bytes((const unsigned char *) path, length_without_init(path)) % BUCKETS;
}

/* The link that points to the path's entry, or the empty one at the end of its bucket. */
static uint32 *link_to(uint32 bucket, const char *path)
{
    uint32 *link = &inventory->buckets[bucket];

    while (*link != 0 && strcmp(inventory->entries[*link].path, within_directory(path)) != 0)
        link = &inventory->entries[*link].next;
    return link;
}

static void set_counted(Entry *init, bool is_counted)
{
    if (init->is_counted != is_counted)
        channel->unlogged_in_use += is_counted ? 1 : -1;
    init->is_counted = is_counted;
}

/* Tells the supervisor what a stop would lose. A table's init fork is empty, unlike an index's. */
static void count_unlogged(uint32 bucket)
{
    for (uint32 at = inventory->buckets[bucket]; at != 0; at = inventory->entries[at].next) {
        Entry *init = &inventory->entries[at];
        char main_fork[PATH_BYTES];

        if (!pg_str_endswith(init->path, INIT_SUFFIX))
            continue;
        strlcpy(main_fork, init->path, length_without_init(init->path) + 1);
        set_counted(init, init->is_marked || (init->size == 0 && inventory->entries[*link_to(bucket, main_fork)].size > 0));
    }
}

static FileId id_of(uint32 bucket, uint32 number)
{
    return (FileId) {bucket, number, inventory->entries[number].generation};
}

/* Leaves the bucket locked. The number is 0 if there is no such file. */
static FileId find_and_lock(const char *path)
{
    uint32 bucket = bucket_of(path);

    acquire(lock_of(bucket));
    return id_of(bucket, *link_to(bucket, path));
}

static void give_name(uint32 bucket, uint32 number, const char *path)
{
    strlcpy(inventory->entries[number].path, within_directory(path), PATH_BYTES);
    inventory->entries[number].next = inventory->buckets[bucket];
    inventory->buckets[bucket] = number;
}

static void take_name(FileId file)
{
    Entry *entry = &inventory->entries[file.number];

    *link_to(file.bucket, entry->path) = entry->next;
    entry->generation++;
}

/* Lists an empty file, in the bucket of `file`. */
static int add(FileId *file, const char *path, FileKind kind)
{
    uint32 number = 0;

    if (strlen(within_directory(path)) >= PATH_BYTES)
        return fail(ENAMETOOLONG);
    acquire(&inventory->spares_lock);
    if (inventory->entries_used < (kind == SCRATCH_FILE ? ENTRIES_MAX / 2 : ENTRIES_MAX - 1)) {
        number = inventory->first_spare ?: ++inventory->entries_made;
        inventory->first_spare = inventory->entries[number].next;
        inventory->entries_used++;
    }
    pthread_mutex_unlock(&inventory->spares_lock);
    if (number == 0)
        return fail(ENOSPC);
    give_name(file->bucket, number, path);
    *file = id_of(file->bucket, number);
    return 0;
}

static void drop(FileId file)
{
    take_name(file);
    inventory->entries[file.number].is_marked = false;
    set_counted(&inventory->entries[file.number], false);
    inventory_set_size(file, 0);
    acquire(&inventory->spares_lock);
    inventory->entries[file.number].next = inventory->first_spare;
    inventory->first_spare = file.number;
    inventory->entries_used--;
    pthread_mutex_unlock(&inventory->spares_lock);
}

/* Takes the outcome of a call on a listed file. PostgreSQL would take ENOENT for an answer. */
static int blame_disk(int result)
{
    bool is_shortage = errno == EMFILE || errno == ENFILE || errno == ENOMEM || errno == ENOSPC || errno == EDQUOT;

    return result >= 0 || is_shortage || errno == EROFS || errno == EINTR ? result : fail(EIO);
}

/* False, and not locked, if the file has been removed or renamed since it was opened. */
bool inventory_lock(FileId file)
{
    acquire(lock_of(file.bucket));
    return inventory_has(file) || release(file.bucket, false);
}

void inventory_unlock(FileId file)
{
    release(file.bucket, 0);
}

/* What was read of a file without its lock counts only if this holds afterwards. */
bool inventory_has(FileId file)
{
    return inventory->entries[file.number].generation == file.generation;
}

off_t inventory_size(FileId file)
{
    off_t size = inventory->entries[file.number].size;

    return inventory_has(file) ? size : 0;
}

static off_t place_of_sum(FileId file, off_t block)
{
    return file.number * SUMS_BYTES_MAX + block * sizeof(pg_crc32c);
}

static off_t blocks_in(off_t bytes)
{
    return (bytes + BLCKSZ - 1) / BLCKSZ;
}

/* Under the lock. Beyond a file's end all sums are 0, which is that of a block of zeros. */
void inventory_set_size(FileId file, off_t size)
{
    Entry *entry = &inventory->entries[file.number];
    off_t kept = blocks_in(size), had = blocks_in(entry->size), from = place_of_sum(file, kept);

    entry->size = size;
    count_unlogged(file.bucket);
    for (off_t block = kept; block < INLINE_SUMS; block++)
        entry->first_sums[block] = 0;
    if (had > Max(kept, INLINE_SUMS) &&
        fallocate(later_sums, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, from, SUMS_BYTES_MAX - from % SUMS_BYTES_MAX) < 0)
        end_incarnation("the checksums of a file cannot be freed");
}

pg_crc32c inventory_sum(FileId file, off_t block)
{
    pg_crc32c sum = 0;

    if (block < INLINE_SUMS)
        return inventory->entries[file.number].first_sums[block];
    if (REAL(pread)(later_sums, &sum, sizeof(sum), place_of_sum(file, block)) < 0)
        end_incarnation("the checksums of a file cannot be read");
    return sum;
}

/* Under the lock. */
int inventory_set_sum(FileId file, off_t block, pg_crc32c sum)
{
    if (block >= SUMS_BYTES_MAX / (off_t) sizeof(sum))
        return fail(EFBIG);
    if (block >= INLINE_SUMS)
        return REAL(pwrite)(later_sums, &sum, sizeof(sum), place_of_sum(file, block)) < 0 ? -1 : 0;
    inventory->entries[file.number].first_sums[block] = sum;
    return 0;
}

/* As open, but it leaves O_TRUNC to the caller. */
int inventory_open(const char *path, FileKind kind, int flags, mode_t mode, FileId *file)
{
    const int plain_flags = flags & ~(O_CREAT | O_EXCL | O_TRUNC);
    int fd = -1;

    *file = find_and_lock(path);
    if (file->number != 0 && (flags & O_CREAT) && (flags & O_EXCL))
        fd = blame_disk(REAL(access)(path, F_OK)) ?: fail(EEXIST);
    else if (file->number != 0)
        fd = blame_disk(REAL(open)(path, plain_flags));
    else if (!(flags & O_CREAT))
        fd = fail(ENOENT);
    else if (add(file, path, kind) == 0 && (fd = REAL(open)(path, plain_flags | O_CREAT | O_TRUNC, mode)) < 0)
        drop(*file);
    if (flags & O_CREAT) {
        count_unlogged(file->bucket);
        /* Only the directories of temporary files are made when they are first missed. */
        if (fd < 0 && errno != EEXIST && kind != SCRATCH_FILE)
            blame_disk(fd);
    }
    return release(file->bucket, fd);
}

/* Makes it if need be. It takes no descriptor, since the process may have none to spare. */
int inventory_put_placeholder(const char *path, off_t size)
{
    FileId file = find_and_lock(path);

    if (file.number == 0 &&
        ((mknod(path, S_IFREG | PLACEHOLDER_MODE, 0) < 0 && errno != EEXIST) || add(&file, path, PLACEHOLDER) < 0))
        return release(file.bucket, blame_disk(-1));
    if (REAL(truncate)(path, size) < 0)
        return release(file.bucket, blame_disk(-1));
    inventory_set_size(file, size);
    return release(file.bucket, 0);
}

/* For one that has no descriptor. One that has been removed stays as it is. */
int inventory_resize_placeholder(FileId file, off_t size)
{
    if (!inventory_lock(file))
        return 0;
    if (REAL(truncate)(inventory->entries[file.number].path, size) < 0)
        return release(file.bucket, blame_disk(-1));
    inventory_set_size(file, size);
    return release(file.bucket, 0);
}

/* The number is 0 if there is no such file. */
FileId inventory_find(const char *path)
{
    FileId file = find_and_lock(path);

    inventory_unlock(file);
    return file;
}

bool inventory_lists(const char *path)
{
    return inventory_find(path).number != 0;
}

/* Notes that a sequence has been used. False if it has no init fork, and so is logged. */
bool inventory_mark_sequence(const char *init_fork)
{
    FileId file = find_and_lock(init_fork);

    if (file.number != 0) {
        inventory->entries[file.number].is_marked = true;
        count_unlogged(file.bucket);
    }
    return release(file.bucket, file.number != 0);
}

bool inventory_is_marked(const char *path)
{
    FileId file = find_and_lock(path);

    return release(file.bucket, inventory->entries[file.number].is_marked);
}

int inventory_stat(const char *path, struct stat *status)
{
    FileId file = find_and_lock(path);
    int result = file.number == 0 ? fail(ENOENT) : blame_disk(REAL(lstat)(path, status));

    status->st_size = inventory_size(file);
    return release(file.bucket, result == 0 && !S_ISREG(status->st_mode) ? fail(EIO) : result);
}

/* A listed file is gone whatever the disk says. */
int inventory_unlink(const char *path)
{
    FileId file = find_and_lock(path);
    /* A large file's blocks are freed when this is closed, and so not under the lock. */
    int held = REAL(open)(path, O_PATH | O_CLOEXEC);
    int result = REAL(unlink)(path), error = errno;

    if (file.number != 0)
        drop(file);
    release(file.bucket, 0);
    if (held >= 0)
        REAL(close)(held);
    return file.number != 0 || result == 0 ? 0 : fail(error);
}

static int rename_locked(uint32 from_bucket, const char *from, uint32 to_bucket, const char *to)
{
    uint32 moved = *link_to(from_bucket, from), replaced = *link_to(to_bucket, to);

    if (moved == 0 || strlen(within_directory(to)) >= PATH_BYTES)
        return fail(moved == 0 ? ENOENT : ENAMETOOLONG);
    if (blame_disk(REAL(rename)(from, to)) < 0)
        return -1;
    if (replaced != 0 && replaced != moved)
        drop(id_of(to_bucket, replaced));
    take_name(id_of(from_bucket, moved));
    give_name(to_bucket, moved, to);
    return 0;
}

int inventory_rename(const char *from, const char *to)
{
    uint32 from_bucket = bucket_of(from), to_bucket = bucket_of(to);
    uint32 first = Min(from_bucket % LOCKS, to_bucket % LOCKS), second = Max(from_bucket % LOCKS, to_bucket % LOCKS);
    int result;

    acquire(lock_of(first));
    if (second != first)
        acquire(lock_of(second));
    result = rename_locked(from_bucket, from, to_bucket, to);
    return release(first, second != first ? release(second, result) : result);
}

/* Fails if the disk lacks a file that the directory should have, so that a listing of it may have been short. */
int inventory_check_directory(const char *directory)
{
    const size_t length = strlen(directory);
    int result = 0;

    for (uint32 bucket = 0; bucket < BUCKETS && result == 0; bucket++) {
        acquire(lock_of(bucket));
        for (uint32 at = inventory->buckets[bucket]; at != 0 && result == 0; at = inventory->entries[at].next) {
            const char *path = inventory->entries[at].path;

            if (strncmp(path, directory, length) == 0 && path[length] == '/')
                result = blame_disk(REAL(access)(path, F_OK));
        }
        release(bucket, 0);
    }
    return result;
}

/* Takes an item of the supervisor's list, and gives the next. */
static const char *add_boot_file(const char *path)
{
    const char *sums = path + strlen(path) + 1 + sizeof(uint64);
    uint64 size;

    memcpy(&size, sums - sizeof(size), sizeof(size));
    if (kind_of_own_file(path) == VITAL_FILE) {
        FileId file = find_and_lock(path);
        int result = add(&file, path, VITAL_FILE);

        for (off_t block = 0; block < blocks_in(size) && result == 0; block++) {
            pg_crc32c sum;

            memcpy(&sum, sums + block * sizeof(sum), sizeof(sum));
            result = inventory_set_sum(file, block, sum);
        }
        if (result < 0)
            end_incarnation("there is no room for the checksums of its files");
        inventory_set_size(file, size);
        inventory_unlock(file);
    }
    return sums + blocks_in(size) * sizeof(pg_crc32c);
}

/* Before main. */
void inventory_init(void)
{
    const off_t list_bytes = REAL(lseek)(BOOT_FILES_FD, 0, SEEK_END);
    char *list = REAL(mmap)(NULL, list_bytes, PROT_READ, MAP_SHARED, BOOT_FILES_FD, 0);
    pthread_mutexattr_t shared;

    inventory = map_zeros(sizeof(*inventory));
    if (list == MAP_FAILED || (later_sums = memfd_create("tidemark-sums", MFD_CLOEXEC)) < 0)
        end_incarnation("there is no room for the list of its files");
    pthread_mutexattr_init(&shared);
    pthread_mutexattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
    pthread_mutexattr_setrobust(&shared, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&inventory->spares_lock, &shared);
    for (uint32 number = 0; number < LOCKS; number++)
        pthread_mutex_init(lock_of(number), &shared);
    for (const char *item = list; item < list + list_bytes;)
        item = add_boot_file(item);
    munmap(list, list_bytes);
    REAL(close)(BOOT_FILES_FD);
}
