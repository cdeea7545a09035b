/* What TCP knows of a peer. The kernel's header for that clashes with the one that PostgreSQL's include. */
#include <linux/tcp.h>
#include <netinet/in.h>
#include <stdbool.h>
#include <stdint.h>
#include <sys/socket.h>

#define ANSWER_WITHIN_MS 1000

/*
 * One that does not read is not silent: it answers the probes of its closed window, though those may be minutes apart.
 * If it closed that on bytes that were under way, these serve as the probes, and TCP soon gives up by itself if they go unanswered.
 * Once it reads again, TCP may still sit out its pause, so a try must have been made in vain since its window was seen open.
 * The order of tries and acknowledgements does not tell that: a peer that hears nothing still sends its own tries.
 */
__attribute__((visibility("hidden"))) bool silence_has_lasted(int socket, int64_t limit_ms)
{
    /* Zero unless the last look found bytes being resent into an open window. */
    static int tries_when_seen_open;
    static uint64_t acknowledged_at_last_look;
    /* A kernel that does not tell of the window leaves this. */
    struct tcp_info info = {.tcpi_snd_wnd = 1};
    socklen_t length = sizeof(info);
    bool is_resent_in_vain;

    if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &length) < 0)
        return false;
    if (info.tcpi_snd_wnd == 0)
        tries_when_seen_open = 0;
    else if (tries_when_seen_open == 0 || info.tcpi_bytes_acked != acknowledged_at_last_look)
        tries_when_seen_open = info.tcpi_retransmits;
    acknowledged_at_last_look = info.tcpi_bytes_acked;
    is_resent_in_vain = info.tcpi_retransmits > 0 && info.tcpi_snd_wnd > 0 && info.tcpi_last_data_sent > ANSWER_WITHIN_MS &&
                        (info.tcpi_last_data_sent < info.tcpi_last_ack_recv || info.tcpi_retransmits > tries_when_seen_open);
    return (is_resent_in_vain || info.tcpi_probes > 1) && info.tcpi_last_ack_recv > limit_ms && info.tcpi_last_data_recv > limit_ms;
}
