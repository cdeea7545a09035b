/*
 * Preloaded into a node: while the file $HANGS_WHILE exists, writes under $HANGING_DIR do not return.
 * If that file's length is not zero, they return after so many seconds. While $FULL_WHILE exists, they fail.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int fd, const void *bytes, size_t count)
{
    const char *dir = getenv("HANGING_DIR"), *flag = getenv("HANGS_WHILE"), *full = getenv("FULL_WHILE");
    char link[32], path[PATH_MAX] = "";
    struct stat file;

    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (dir && flag && readlink(link, path, sizeof path - 1) > 0 && strncmp(path, dir, strlen(dir)) == 0) {
        for (long ticks = 1; stat(flag, &file) == 0 && ticks != file.st_size * 100; ticks++)
            usleep(10000);
        if (full && access(full, F_OK) == 0) {
            errno = ENOSPC;
            return -1;
        }
    }
    return syscall(SYS_write, fd, bytes, count);
}
