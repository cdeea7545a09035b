/*
 * Ends a backend whose peer has vanished: within seconds if it holds a lock, and otherwise when keepalives would.
 *
 * TCP sends no keepalives while bytes are unacknowledged, and PostgreSQL does not look at its connection while a statement
 * runs or waits. So a timer looks, whatever the backend does. It is not one of PostgreSQL's, which every error turns off.
 */
#include "pooling.h"

#include <signal.h>
#include <sys/socket.h>
#include <time.h>

#include "libpq/libpq-be.h"
#include "storage/ipc.h"
#include "storage/latch.h"
#include "storage/proc.h"

#define LOOK_EVERY_NS 500000000

static timer_t timer;
static bool has_timer;
static volatile sig_atomic_t is_armed, is_awaiting_request;

/* Or waits for one, which holds up those behind it. Nothing is followed but the backend's own arrays, so any process may ask at any time. */
bool peer_holds_locks(const PGPROC *backend)
{
    for (int i = 0; i < fast_lock_groups(); i++) {
        if (fast_lock_bits(backend)[i] != 0)
            return true;
    }
    for (int i = 0; i < NUM_LOCK_PARTITIONS; i++) {
        const SHM_QUEUE *head = lock_list_of(backend, i);

        if (head->next != NULL && head->next != head)
            return true;
    }
    return false;
}

static void arm(void)
{
    is_armed = true;
    timer_settime(timer, 0, &(struct itimerspec) {.it_value.tv_nsec = LOOK_EVERY_NS}, NULL);
}

static void look(int signal_number pg_attribute_unused())
{
    int saved_errno = errno, socket = MyProcPort->sock;
    bool holds_locks;

    if (proc_exit_inprogress)
        return;
    holds_locks = peer_holds_locks(MyProc);
    is_armed = false;
    if (silence_has_lasted(socket, holds_locks)) {
        shutdown(socket, SHUT_RDWR);
        ClientConnectionLost = InterruptPending = true;
        SetLatch(MyLatch);
    } else if (holds_locks || !is_awaiting_request || !silence_is_left_to_keepalives(socket)) {
        arm();
    }
    errno = saved_errno;
}

/* The timer rests only while a backend that holds nothing waits for a request. */
void peer_note_wait(bool is_beginning)
{
    is_awaiting_request = is_beginning;
}

void peer_note_work(void)
{
    if (has_timer && !is_armed)
        arm();
}

void peer_begin(Port *port)
{
    struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN};

    if (port->raddr.addr.ss_family == AF_UNIX)
        return;
    sigaction(SIGRTMIN, &(struct sigaction) {.sa_handler = look, .sa_flags = SA_RESTART}, NULL);
    if (timer_create(CLOCK_MONOTONIC, &event, &timer) < 0)
        ereport(FATAL, errcode(ERRCODE_INSUFFICIENT_RESOURCES), errmsg("could not create a timer to watch this connection: %m"),
                errhint("Raise the primary's limit on pending signals (ulimit -i)."));
    has_timer = true;
    arm();
}
