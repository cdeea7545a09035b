/*
 * Bounds the connections to PostgreSQL's own port that have yet to prove who they are.
 *
 * Each is a process, and takes one of max_connections once it has named a role. While the lobby is
 * full the postmaster accepts no more, and the one that has waited longest is thrown out, as at every
 * other port. As there, only a few log in at a time unless nobody is admitted: wire/src/lobby/places.rs has the argument.
 * The others queue in the kernel.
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

#define TURNS_MIN 64
#define TURNS_FACTOR 8
#define PATIENCE_US (STAY_MS_MIN * 1000)
#define QUICK_US (PATIENCE_US / 3)

/* One place in so many keeps its visitor for longer. */
#define SPARED_EVERY 64
#define SPARED_MS 30000

typedef struct {
    /* Cleared by the visitor when it is admitted, or by the postmaster. */
    _Atomic bool is_taken;
    _Atomic bool has_stepped_aside;
    pid_t visitor;
    TimestampTz since;
} Place;

static Place *places;
static int place_count;

static struct {
    _Atomic int count_max;
    /* The turns that began before this keep nobody waiting. */
    _Atomic uint64 counted_from;
    _Atomic uint64 progress_at;
} *turns;

/* Of the connection that this process serves. */
static Place *own_place;
static TimestampTz own_since;
static bool has_accepted;

void lobby_init(void)
{
    place_count = Max(1, Min(PLACES_MAX, MaxConnections / 2));
    places = map_zeros(place_count * sizeof(Place));
    turns = map_zeros(sizeof(*turns));
    turns->count_max = TURNS_MIN;
}

static bool is_spared(const Place *place)
{
    return (place - places + 1) % SPARED_EVERY == 0;
}

static void note_admission(void)
{
    const TimestampTz now = GetCurrentTimestamp(), took = now - own_since;

    raise_to(&turns->progress_at, now);
    if (took <= QUICK_US) {
        raise_to(&turns->counted_from, now - QUICK_US);
    } else if (took > PATIENCE_US && is_spared(own_place) && turns->count_max > TURNS_MIN) {
        turns->count_max = TURNS_MIN;
        raise_to(&turns->progress_at, now + Min(took, SPARED_MS * 1000));
    }
}

/* For one that is kept waiting on purpose. Its turn goes to the next. */
void lobby_step_aside(void)
{
    if (own_place != NULL && own_place->since == own_since)
        own_place->has_stepped_aside = true;
}

void lobby_admit(void)
{
    /* If it has just been thrown out, the place may be another's. */
    if (own_place != NULL && own_place->since == own_since) {
        if (!own_place->has_stepped_aside)
            note_admission();
        own_place->is_taken = false;
    }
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

static bool has_free_turn(int taken, int counted, TimestampTz now)
{
    static TimestampTz queue_began_at, queue_seen_at;

    if (taken < TURNS_MIN)
        turns->count_max = TURNS_MIN;
    if (counted < turns->count_max)
        return true;
    if (now - queue_seen_at > PATIENCE_US)
        queue_began_at = now;
    queue_seen_at = now;
    if (now < Max(queue_began_at, (TimestampTz) turns->progress_at) + PATIENCE_US)
        return false;
    raise_to(&turns->counted_from, now);
    raise_to(&turns->progress_at, now);
    turns->count_max = Min(turns->count_max * TURNS_FACTOR, PLACES_MAX + 1);
    return true;
}

static Place *make_room(void)
{
    const TimestampTz now = GetCurrentTimestamp(), counted_from = turns->counted_from;
    Place *vacant = NULL, *oldest = NULL;
    int taken = 0, counted = 0;

    for (Place *place = places; place < places + place_count; place++) {
        if (!place->is_taken) {
            vacant = vacant ?: place;
            continue;
        }
        taken++;
        counted += place->since >= counted_from && !place->has_stepped_aside;
        if (TimestampDifferenceExceeds(place->since, now, is_spared(place) ? SPARED_MS : STAY_MS_MIN) && (oldest == NULL || place->since < oldest->since))
            oldest = place;
    }
    if (!has_free_turn(taken, counted, now))
        return NULL;
    if (vacant != NULL || oldest == NULL)
        return vacant;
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
    place->has_stepped_aside = false;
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
