/* Puts PostgreSQL's clock an hour ahead for as long as the file AHEAD exists.
 * If that is a symbolic link, the clock stands at the microseconds since 1970 that it points to.
 * With OVERTAKING the shim sees the true clock, so the log looks as if commits had overtaken each other.
 * With UNMARKED the shim sees no clock, so the log is like an earlier version's. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

int gettimeofday(struct timeval *restrict tv, void *restrict tz) {
    struct timespec now;
    char micros[32] = {0};
    int saved = errno;
#ifdef OVERTAKING
    ((int (*)(struct timeval *, void *))dlsym(RTLD_NEXT, "gettimeofday"))(tv, tz);
#endif
    clock_gettime(CLOCK_REALTIME, &now);
    tv->tv_sec = now.tv_sec + (access(AHEAD, F_OK) == 0 ? 3600 : 0);
    tv->tv_usec = now.tv_nsec / 1000;
    if (readlink(AHEAD, micros, sizeof micros - 1) > 0)
        *tv = (struct timeval){atoll(micros) / 1000000, atoll(micros) % 1000000};
    errno = saved;
    return 0;
}

/* Passes itself on to PostgreSQL, beside the shim. */
int execvp(const char *program, char *const arguments[]) {
    static char line[4096];
    for (char **entry = environ; *entry; entry++)
        if (!strncmp(*entry, "LD_PRELOAD=/proc", 16)) {
#if defined OVERTAKING || defined UNMARKED
            snprintf(line, sizeof line, "LD_PRELOAD=%s:%s", LIBRARY, strchr(*entry, '=') + 1);
#else
            snprintf(line, sizeof line, "%s:%s", *entry, LIBRARY);
#endif
            *entry = line;
        }
    return ((int (*)(const char *, char *const[]))dlsym(RTLD_NEXT, "execvp"))(program, arguments);
}
