/* Puts a gateway's client in the place of the gateway, wherever PostgreSQL looks at who has connected. */
#include "pooling.h"

#include <arpa/inet.h>

#include "common/ip.h"
#include "libpq/libpq-be.h"
#include "port/atomics.h"
#include "utils/backend_status.h"
#include "utils/builtins.h"

int X509_digest(const void *certificate, const void *algorithm, unsigned char *digest, unsigned *length);

/* The other end of the connection itself. */
static struct sockaddr_storage peer;
static bool is_encrypted;
static char host[INET6_ADDRSTRLEN], port[sizeof("65535")];

/* The digest of the certificate that the gateway has shown. */
static struct {
    char bytes[64];
    int length;
    bool is_in_use;
} binding;

const struct sockaddr_storage *clients_peer(void)
{
    return &peer;
}

bool clients_is_encrypted(void)
{
    return is_encrypted;
}

/* Never a name, whatever log_hostname says. */
const char *clients_host(void)
{
    char *text = palloc0(NI_MAXHOST);

    pg_getnameinfo_all(&MyProcPort->raddr.addr, MyProcPort->raddr.salen, text, NI_MAXHOST, NULL, 0, NI_NUMERICHOST);
    return text;
}

/* `caller` is as wire/src/caller.rs writes it, or NULL if the peer speaks for itself. */
void clients_begin(const char *caller)
{
    ClientAddress address = {0};
    char text[INET6_ADDRSTRLEN];
    int number, encryption, digest_at = 0;

    peer = MyProcPort->raddr.addr;
    is_encrypted = MyProcPort->ssl_in_use;
    if (caller == NULL)
        return;
    if (sscanf(caller, "%45[^,],%d,%d,%n", text, &number, &encryption, &digest_at) != 3 || digest_at == 0 ||
        strlen(caller + digest_at) > 2 * sizeof(binding.bytes))
        elog(FATAL, "the gateway has not said who its client is");
    if (inet_pton(AF_INET, text, &address.four.sin_addr) == 1)
        address.any.sa_family = AF_INET;
    else if (inet_pton(AF_INET6, text, &address.longest.sin6_addr) == 1)
        address.any.sa_family = AF_INET6;
    else
        elog(FATAL, "the gateway's client has no address");
    /* Both families have it at the same place. */
    address.four.sin_port = pg_hton16(number);
    is_encrypted = encryption != 0;
    binding.length = hex_decode(caller + digest_at, strlen(caller + digest_at), binding.bytes);
    clients_show(&address);
}

/* Called whenever a session moves in, so text is made only of what has changed. */
void clients_show(const ClientAddress *address)
{
    SockAddr *shown = &MyProcPort->raddr;
    volatile PgBackendStatus *status = MyBEEntry;
    const bool is_four = address->any.sa_family == AF_INET;

    ((ClientAddress *) &shown->addr)->four.sin_port = address->four.sin_port;
    if (MyProcPort->remote_host != host || memcmp(&shown->addr, address, sizeof(*address)) != 0) {
        memcpy(&shown->addr, address, sizeof(*address));
        shown->salen = is_four ? sizeof(address->four) : sizeof(address->longest);
        inet_ntop(address->any.sa_family, is_four ? (const void *) &address->four.sin_addr : &address->longest.sin6_addr, host, sizeof(host));
        MyProcPort->remote_host = host;
        MyProcPort->remote_hostname = NULL;
        MyProcPort->remote_port = port;
    }
    port[pg_ultoa_n(pg_ntoh16(address->four.sin_port), port)] = '\0';
    if (status == NULL)
        return;
    PGSTAT_BEGIN_WRITE_ACTIVITY(status);
    memcpy((void *) &status->st_clientaddr.addr, address, sizeof(*address));
    status->st_clientaddr.salen = shown->salen;
    status->st_clienthostname[0] = '\0';
    PGSTAT_END_WRITE_ACTIVITY(status);
}

/* Around a step of SCRAM, which binds the login to a certificate by its digest. */
void clients_bind(bool is_in_use)
{
    binding.is_in_use = is_in_use;
}

int X509_digest(const void *certificate, const void *algorithm, unsigned char *digest, unsigned *length)
{
    if (!binding.is_in_use || binding.length == 0 || length == NULL)
        return REAL(X509_digest)(certificate, algorithm, digest, length);
    memcpy(digest, binding.bytes, *length = binding.length);
    return 1;
}
