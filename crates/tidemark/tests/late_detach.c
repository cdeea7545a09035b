/* Holds pthread_detach for a moment, and crashes as glibc may if the thread has ended by then. */
#define _GNU_SOURCE
#include <pthread.h>
#include <signal.h>
#include <time.h>

int pthread_detach(pthread_t thread) {
    struct timespec deadline;
    clock_gettime(CLOCK_REALTIME, &deadline);
    deadline.tv_sec += 1;
    if (pthread_timedjoin_np(thread, NULL, &deadline) == 0)
        raise(SIGKILL);
    return 0;
}
