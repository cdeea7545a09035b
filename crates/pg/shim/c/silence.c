/* What TCP knows of a peer. The kernel's header for that clashes with the one that PostgreSQL's include.
 * All of it is safe in a signal handler. The crate `liveness` applies the same rule in the other nodes. */
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <stdbool.h>
#include <stdint.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#define ANSWER_WITHIN_MS 1000
/* A peer that holds locks has the time of so many keepalives. */
#define HOLDERS_PROBES_MAX 4

/* The longest pause between two tries, also of a closed window. Linux has it since 6.15. */
#ifndef TCP_RTO_MAX_MS
#define TCP_RTO_MAX_MS 44
#endif
#define USUAL_PAUSE_MS_MAX 120000

#pragma GCC visibility push(hidden)

static int64_t option_of(int socket, int name)
{
    int value = 0;

    getsockopt(socket, IPPROTO_TCP, name, &value, &(socklen_t) {sizeof(value)});
    return value;
}

static int64_t limit_ms_of(int socket, bool holds_locks)
{
    int64_t probes = option_of(socket, TCP_KEEPCNT);

    if (holds_locks && probes > HOLDERS_PROBES_MAX)
        probes = HOLDERS_PROBES_MAX;
    return 1000 * (option_of(socket, TCP_KEEPIDLE) + probes * option_of(socket, TCP_KEEPINTVL));
}

/* A holder's closed window is probed as often as its idle connection would be. */
static void bound_pauses(int socket, bool holds_locks, const struct tcp_info *info)
{
    static int pause_ms_max = USUAL_PAUSE_MS_MAX;
    int64_t wanted_ms = holds_locks ? 2000 * option_of(socket, TCP_KEEPINTVL) : USUAL_PAUSE_MS_MAX;

    /* TCP gives up at once if a pause that is under way is far over the new bound. */
    if (wanted_ms == pause_ms_max || wanted_ms > USUAL_PAUSE_MS_MAX || info->tcpi_rto / 1000 > wanted_ms)
        return;
    pause_ms_max = wanted_ms;
    setsockopt(socket, IPPROTO_TCP, TCP_RTO_MAX_MS, &pause_ms_max, sizeof(pause_ms_max));
}

bool silence_is_left_to_keepalives(int socket)
{
    int unacknowledged_bytes;

    return ioctl(socket, SIOCOUTQ, &unacknowledged_bytes) < 0 || unacknowledged_bytes == 0;
}

/*
 * One that does not read is not silent: it answers the probes of its closed window, though those may be minutes apart.
 * If it closed that on bytes that were under way, these serve as the probes, and TCP soon gives up by itself if they go unanswered.
 * Once it reads again, TCP may still sit out its pause, so a try must have been made in vain since its window was seen open.
 * The order of tries and acknowledgements does not tell that: a peer that hears nothing still sends its own tries.
 */
bool silence_has_lasted(int socket, bool holds_locks)
{
    /* Zero unless the last look found bytes being resent into an open window. */
    static int tries_when_seen_open;
    static uint64_t acknowledged_at_last_look;
    /* A kernel that does not tell of the window leaves this. */
    struct tcp_info info = {.tcpi_snd_wnd = 1};
    socklen_t length = sizeof(info);
    bool is_resent_in_vain;
    int64_t limit_ms;

    if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &length) < 0)
        return false;
    bound_pauses(socket, holds_locks, &info);
    if (info.tcpi_snd_wnd == 0)
        tries_when_seen_open = 0;
    else if (tries_when_seen_open == 0 || info.tcpi_bytes_acked != acknowledged_at_last_look)
        tries_when_seen_open = info.tcpi_retransmits;
    acknowledged_at_last_look = info.tcpi_bytes_acked;
    is_resent_in_vain = info.tcpi_retransmits > 0 && info.tcpi_snd_wnd > 0 && info.tcpi_last_data_sent > ANSWER_WITHIN_MS &&
                        (info.tcpi_last_data_sent < info.tcpi_last_ack_recv || info.tcpi_retransmits > tries_when_seen_open);
    if (!is_resent_in_vain && info.tcpi_probes <= 1)
        return false;
    limit_ms = limit_ms_of(socket, holds_locks);
    /* With nobody waiting, it is given a try after its time is up: the network may have healed in TCP's pause. */
    if (!holds_locks && is_resent_in_vain)
        limit_ms += info.tcpi_last_data_sent;
    return info.tcpi_last_ack_recv > limit_ms && info.tcpi_last_data_recv > limit_ms;
}
