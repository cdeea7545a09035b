/* Preloaded into a node by `frozen_clock`. Its monotonic clocks lag by the nanoseconds in the file WHERE/missed. The wall clock is
   left alone, as if it were set again at once, unless WALL_CLOCK_TOO is defined. With WALL_CLOCK_ALONE, only it lags. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define NEXT(name) ({ static __typeof__(name) *next; next ? next : (next = dlsym(RTLD_NEXT, #name)); })

static const int64_t none;
static const volatile int64_t *missed = &none;
static int (*next_execvp)(const char *, char *const[]);

__attribute__((constructor)) static void attach(void) {
    int file = open(WHERE "/missed", O_RDONLY | O_CLOEXEC);
    void *mapped = mmap(NULL, sizeof *missed, PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    missed = mapped;
    close(file);
    next_execvp = NEXT(execvp);
}

/* A node gives its children a clean environment. */
int execvp(const char *program, char *const arguments[]) {
    size_t count = 0, length = 0;
    while (environ[count]) count++;
    char *environment[count + 2], preload[8192], **before = environ;
    const char *others = getenv("LD_PRELOAD");
    snprintf(preload, sizeof preload, "LD_PRELOAD=%s " WHERE "/still.so", others ? others : "");
    for (size_t i = 0; i < count; i++)
        if (strncmp(environ[i], "LD_PRELOAD=", 11)) environment[length++] = environ[i];
    environment[length++] = preload;
    environment[length] = NULL;
    environ = environment;
    next_execvp(program, arguments);
    environ = before;
    return -1;
}

static struct timespec moved(struct timespec time, int64_t by) {
    int64_t nanoseconds = time.tv_sec * 1000000000LL + time.tv_nsec + by;
    return (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = NEXT(clock_gettime)(clock, now);
#ifndef WALL_CLOCK_ALONE
    if (result == 0 && (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_RAW || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_BOOTTIME))
        *now = moved(*now, -*missed);
#endif
#if defined WALL_CLOCK_TOO || defined WALL_CLOCK_ALONE
    if (result == 0 && clock == CLOCK_REALTIME) *now = moved(*now, -*missed);
#endif
    return result;
}

#ifndef WALL_CLOCK_ALONE
/* The kernel takes a futex's deadline by its own clock. */
long syscall(long number, ...) {
    long a[6];
    struct timespec deadline;
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(list, long);
    va_end(list);
    if (number == SYS_futex && ((int) a[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && a[3] && ((struct timespec *) a[3])->tv_sec < 1L << 32) {
        deadline = moved(*(struct timespec *) a[3], *missed);
        a[3] = (long) &deadline;
    }
    return NEXT(syscall)(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
#endif
