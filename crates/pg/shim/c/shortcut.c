/*
 * Changes from TCP to a Unix socket, when a gateway on this machine asks for it.
 *
 * The gateway's README has the argument. The TCP connection stays open, and is what PostgreSQL's settings and functions describe.
 */
#include "pooling.h"

#include <sys/socket.h>
#include <sys/un.h>

#include "libpq/libpq.h"
#include "storage/fd.h"
#include "storage/latch.h"
#include "utils/memutils.h"

static int shortcut = -1;
static bool is_taken;

/* The one that requests and replies travel on. */
int shortcut_socket(void)
{
    return is_taken ? shortcut : MyProcPort->sock;
}

/* Both families have it at the same place. */
static int peers_port(void)
{
    return pg_ntoh16(((const struct sockaddr_in *) clients_peer())->sin_port);
}

/* The gateway learns of a refusal by finding no connection with its token. */
void shortcut_consider(StringInfo offer)
{
    const char *token = pq_getmsgbytes(offer, SHORTCUT_TOKEN_BYTES);
    const int gateways_port = pq_getmsgint(offer, 2);
    const size_t name_bytes = offer->len - offer->cursor;
    struct sockaddr_un address = {.sun_family = AF_UNIX};

    /* Through a proxy, the name may be somebody else's here. */
    if (shortcut >= 0 || name_bytes >= sizeof(address.sun_path) || !placement_is_beside_peer() ||
        gateways_port != peers_port() || !AcquireExternalFD())
        return;
    memcpy(address.sun_path + 1, offer->data + offer->cursor, name_bytes);
    shortcut = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    if (shortcut >= 0 && connect(shortcut, (struct sockaddr *) &address, offsetof(struct sockaddr_un, sun_path) + 1 + name_bytes) == 0 &&
        REAL(send)(shortcut, token, SHORTCUT_TOKEN_BYTES, MSG_NOSIGNAL) == SHORTCUT_TOKEN_BYTES)
        return;
    if (shortcut >= 0)
        close(shortcut);
    shortcut = -1;
    ReleaseExternalFD();
}

/* Between requests. The new set has its events in the places where PostgreSQL expects them. */
void shortcut_take(void)
{
    if (shortcut < 0 || is_taken)
        elog(FATAL, "the gateway has changed to a socket that this backend does not have");
    is_taken = true;
    MyProcPort->ssl_in_use = false;
    FreeWaitEventSet(FeBeWaitSet);
    FeBeWaitSet = lasting_wait_set(FeBeWaitSetNEvents);
    AddWaitEventToSet(FeBeWaitSet, WL_SOCKET_WRITEABLE, shortcut, NULL, NULL);
    AddWaitEventToSet(FeBeWaitSet, WL_LATCH_SET, PGINVALID_SOCKET, MyLatch, NULL);
    AddWaitEventToSet(FeBeWaitSet, WL_POSTMASTER_DEATH, PGINVALID_SOCKET, NULL, NULL);
}
