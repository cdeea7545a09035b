/* Preloaded into a node: while the file $HANGS_WHILE exists, writes under $HANGING_DIR do not return. */
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int fd, const void *bytes, size_t count)
{
    const char *dir = getenv("HANGING_DIR"), *flag = getenv("HANGS_WHILE");
    char link[32], path[PATH_MAX] = "";

    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (dir && flag && readlink(link, path, sizeof path - 1) > 0 && strncmp(path, dir, strlen(dir)) == 0)
        while (access(flag, F_OK) == 0)
            usleep(10000);
    return syscall(SYS_write, fd, bytes, count);
}
