/*
 * Keeps a backend on the core of the gateway's thread that talks to it, while its requests are short.
 *
 * Waking a process on another core costs several times as much as on one's own, and for a short
 * request that is most of the cost. A long one gains nothing, and must be free to find an idle core.
 */
#include "pooling.h"

#include <sched.h>
#include <signal.h>
#include <time.h>

#include "libpq/libpq-be.h"
#include "miscadmin.h"

/* The choice is made again whenever the backend has used this much CPU time. */
#define REVIEW_NS (10 * 1000 * 1000)
#define SHORT_REQUESTS_MIN 10
/* A backend that takes longer to use it has little to do, and is better off on whichever core is idle. */
#define BUSY_WITHIN_NS (5 * NS_PER_SECOND)

static cpu_set_t one_core, all_cores;
static volatile sig_atomic_t requests, is_placed;

void placement_note_request(void)
{
    requests += requests < SHORT_REQUESTS_MIN;
}

/* The gateway's thread then gives the core to another backend. */
void placement_note_sleep(void)
{
    if (is_placed)
        frames_say_asleep();
}

static void review(int signal pg_attribute_unused())
{
    static uint64 reviewed_ns;
    uint64 now = now_ns(CLOCK_MONOTONIC);
    bool is_brisk = requests >= SHORT_REQUESTS_MIN && now - reviewed_ns < BUSY_WITHIN_NS;
    int error = errno;

    requests = 0;
    reviewed_ns = now;
    /* The postmaster's cores change as the machine's are divided and freed. */
    if (is_brisk != is_placed && sched_getaffinity(PostmasterPid, sizeof(all_cores), &all_cores) == 0)
        sched_setaffinity(0, sizeof(cpu_set_t), is_brisk ? &one_core : &all_cores);
    is_placed = is_brisk;
    if (is_brisk)
        codepages_use();
    errno = error;
}

bool placement_is_beside_peer(void)
{
    const struct sockaddr_storage *ours = &MyProcPort->laddr.addr, *theirs = clients_peer();
    const struct in_addr *ours4 = &((struct sockaddr_in *) ours)->sin_addr, *theirs4 = &((struct sockaddr_in *) theirs)->sin_addr;

    if (theirs->ss_family == AF_INET6)
        return IN6_ARE_ADDR_EQUAL(&((struct sockaddr_in6 *) ours)->sin6_addr, &((struct sockaddr_in6 *) theirs)->sin6_addr);
    return ours4->s_addr == theirs4->s_addr || ntohl(theirs4->s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

/* All of this is for speed alone, so whatever fails is done without. */
void placement_begin(int core)
{
    struct sigaction action = {.sa_handler = review, .sa_flags = SA_RESTART};
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGVTALRM};
    struct itimerspec period = {.it_value.tv_nsec = REVIEW_NS, .it_interval.tv_nsec = REVIEW_NS};
    timer_t timer;

    if (core < 0 || core >= CPU_SETSIZE || !placement_is_beside_peer() ||
        sched_getaffinity(0, sizeof(all_cores), &all_cores) != 0 || !CPU_ISSET(core, &all_cores))
        return;
    CPU_SET(core, &one_core);
    if (sigaction(SIGVTALRM, &action, NULL) == 0 && timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer) == 0)
        timer_settime(timer, 0, &period, NULL);
}
