/*
 * Bounds the connections to PostgreSQL's own port that have yet to prove who they are.
 *
 * Each is a process, and takes one of max_connections once it has named a role. While the lobby is
 * full the postmaster accepts no more, and the one that has waited longest is thrown out, as at every
 * other port.
 */
#include "shim.h"

#include <signal.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include "libpq/pqsignal.h"
#include "storage/latch.h"
#include "utils/timestamp.h"

#define PLACES_MAX 1024
/* Nobody is thrown out sooner, so that a crowd of honest clients is only made to queue. */
#define STAY_MS_MIN 2000
#define LOOK_EVERY_US 5000

typedef struct {
    /* Cleared by the visitor when it is admitted, or by the postmaster. */
    _Atomic bool is_taken;
    pid_t visitor;
    TimestampTz since;
} Place;

static Place *places;
static int place_count;

/* Of the connection that this process serves. */
static Place *own_place;
static TimestampTz own_since;
static bool has_accepted;

void lobby_init(void)
{
    place_count = Max(1, Min(PLACES_MAX, MaxConnections / 2));
    places = map_zeros(place_count * sizeof(Place));
}

void lobby_admit(void)
{
    /* If it has just been thrown out, the place may be another's. */
    if (own_place != NULL && own_place->since == own_since)
        own_place->is_taken = false;
    own_place = NULL;
}

static bool is_postmaster(void)
{
    return places != NULL && MyProcPid == PostmasterPid;
}

/* A process id is given out again once it has been waited for, and must be in no place by then. */
pid_t waitpid(pid_t which, int *status, int options)
{
    pid_t ended = REAL(waitpid)(which, status, options);

    for (int i = 0; ended > 0 && is_postmaster() && i < place_count; i++) {
        if (places[i].visitor == ended)
            places[i].is_taken = false;
    }
    return ended;
}

static Place *make_room(void)
{
    Place *oldest = places;

    for (int i = 0; i < place_count; i++) {
        if (!places[i].is_taken)
            return &places[i];
        if (places[i].since < oldest->since)
            oldest = &places[i];
    }
    if (!TimestampDifferenceExceeds(oldest->since, GetCurrentTimestamp(), STAY_MS_MIN))
        return NULL;
    if (atomic_exchange(&oldest->is_taken, false))
        kill(oldest->visitor, SIGTERM);
    return oldest;
}

/* The postmaster of 18 waits in epoll_wait. It is not told of new connections while there is no room. */
int lobby_screen(struct epoll_event *events, int count)
{
    int others = 0;

    if (!IS_18 || count <= 0 || !is_postmaster())
        return count;
    for (int i = 0; i < count; i++) {
        if (!(((WaitEvent *) events[i].data.ptr)->events & WL_SOCKET_READABLE) || make_room() != NULL)
            events[others++] = events[i];
    }
    if (others == 0)
        pg_usleep(LOOK_EVERY_US);
    return others;
}

/* The postmaster of 15 waits here for connections, and does its other work in signal handlers meanwhile. */
int select(int count, fd_set *readable, fd_set *writable, fd_set *failed, struct timeval *timeout)
{
    int ready = REAL(select)(count, readable, writable, failed, timeout);
    sigset_t mask;
    bool has_room;

    if (ready <= 0 || !is_postmaster())
        return ready;
    sigprocmask(SIG_SETMASK, &BlockSig, &mask);
    has_room = make_room() != NULL;
    sigprocmask(SIG_SETMASK, &mask, NULL);
    if (has_room)
        return ready;
    pg_usleep(LOOK_EVERY_US);
    return 0;
}

int accept(int listener, __SOCKADDR_ARG address, socklen_t *restrict address_bytes)
{
    int socket = REAL(accept)(listener, address, address_bytes);

    has_accepted = socket >= 0 && is_postmaster();
    return socket;
}

pid_t fork(void)
{
    Place *place = has_accepted ? make_room() : NULL;
    pid_t child;

    has_accepted = false;
    if (place == NULL)
        return REAL(fork)();
    place->since = own_since = GetCurrentTimestamp();
    place->is_taken = true;
    child = REAL(fork)();
    if (child == 0)
        own_place = place;
    else if (child < 0)
        place->is_taken = false;
    else
        place->visitor = child;
    return child;
}
