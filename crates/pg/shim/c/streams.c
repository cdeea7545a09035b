/* The C library's streams do not use the calls that files.c replaces, so those of checked files are made here. */
#include "shim.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "utils/guc.h"

static bool has_line(FILE *file, const char *wanted)
{
    char *line = NULL;
    size_t room = 0;
    bool has = false;

    for (rewind(file); !has && getline(&line, &room, file) > 0;)
        has = strcmp(line, wanted) == 0;
    free(line);
    return has;
}

/* Takes `stored`, and gives its text with each line that the supervisor has left out blank. */
static FILE *without_left_out(FILE *stored)
{
    FILE *left_out = fopen("/proc/self/fd/" CppAsString2(DIRECTORY_FD) "/" LEFT_OUT_FILE, "r"), *rest = NULL;
    struct stat file;
    char *line = NULL;
    size_t room = 0;

    if (left_out == NULL && errno == ENOENT)
        return stored;
    if (left_out != NULL && fstat(fileno(stored), &file) == 0 && (rest = fmemopen(NULL, file.st_size + 1, "w+")) != NULL) {
        while (getline(&line, &room, stored) > 0)
            fputs(has_line(left_out, line) ? "\n" : line, rest);
        rewind(rest);
    }
    free(line);
    if (left_out != NULL)
        fclose(left_out);
    fclose(stored);
    return rest;
}

/* Gives 0 at the file's end. */
static ssize_t copy_all(int from, int to)
{
    PGAlignedBlock block;
    ssize_t length;

    for (off_t offset = 0; (length = pread(from, block.data, BLCKSZ, offset)) > 0; offset += length)
        if (REAL(pwrite)(to, block.data, length, offset) != length)
            return fail(ENOMEM);
    return length;
}

/* From a copy in memory, so that the bytes which are read are those that were checked. */
static FILE *open_for_reading(const char *path)
{
    for (;;) {
        int fd = open(path, O_RDONLY), copy = fd < 0 ? -1 : memfd_create("tidemark-stream", MFD_CLOEXEC);
        FILE *stream = copy >= 0 && copy_all(fd, copy) == 0 ? fdopen(copy, "r") : NULL;
        int error = errno;

        if (fd >= 0)
            close(fd);
        if (copy >= 0 && stream == NULL)
            close(copy);
        /* It may have been replaced just now. */
        if (stream != NULL || error != ESTALE)
            return errno = error, stream;
    }
}

static ssize_t write_stream(void *fd, const char *bytes, size_t length)
{
    return write((intptr_t) fd, bytes, length) < 0 ? 0 : length;
}

static int close_stream(void *fd)
{
    return close((intptr_t) fd);
}

static FILE *open_for_writing(const char *path)
{
    intptr_t fd = open(path, O_WRONLY | O_CREAT | O_TRUNC, S_IRUSR | S_IWUSR);
    FILE *stream = fd < 0 ? NULL : fopencookie((void *) fd, "w", (cookie_io_functions_t) {.write = write_stream, .close = close_stream});

    if (fd >= 0 && stream == NULL)
        close(fd);
    /* pg_stat_statements truncates its stream's descriptor. */
    if (stream != NULL)
        stream->_fileno = fd;
    return stream;
}

/* The real PG_VERSION names a version that no PostgreSQL accepts. */
FILE *fopen(const char *path, const char *mode)
{
    static char version[] = PG_MAJORVERSION "\n";
    FILE *stream;

    if (path[0] == '/' && strcmp(within_directory(path), "PG_VERSION") == 0)
        return fmemopen(version, strlen(version), "r");
    if (mode[0] != 'r' && is_rationed(path) && !disk_admits_scratch(BLCKSZ))
        return errno = ENOSPC, NULL;
    if (!is_in_inventory(kind_of_own_file(path)))
        return REAL(fopen)(path, mode);
    if (mode[0] != 'r')
        return mode[0] == 'w' ? open_for_writing(path) : (errno = EINVAL, NULL);
    stream = open_for_reading(path);
    /* ALTER SYSTEM edits the whole file, by a relative path. Settings are read by an absolute one. */
    if (path[0] != '/' || strcmp(within_directory(path), PG_AUTOCONF_FILENAME) != 0)
        return stream;
    reloads_note_reading(stream);
    return stream == NULL ? NULL : without_left_out(stream);
}
