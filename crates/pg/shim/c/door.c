/*
 * Asks the supervisor which certificate a client is shown, and whether it may connect. Its end is postmaster/src/door.rs.
 *
 * PostgreSQL's own certificate is the nodes', which never changes. A node asks for that one by ALPN.
 */
#include "pooling.h"

#include <sys/socket.h>
#include <sys/un.h>

#include "libpq/libpq-be.h"
#include "utils/acl.h"

#define ALPN_EXTENSION 16
#define SSL_CTRL_CHAIN_CERT 89
#define ITEM_BYTES_MAX (1 << 20)

typedef struct ssl_st SSL;

SSL *SSL_new(void *context);
void SSL_CTX_set_client_hello_cb(void *context, int (*callback)(SSL *, int *, void *), void *argument);
int SSL_client_hello_get0_ext(SSL *tls, unsigned type, const unsigned char **bytes, size_t *length);
void SSL_certs_clear(SSL *tls);
int SSL_use_cert_and_key(SSL *tls, void *certificate, void *key, void *chain, int replaces);
long SSL_ctrl(SSL *tls, int command, long number, void *pointer);
void *d2i_X509(void *reused, const char **bytes, long length);
void *d2i_AutoPrivateKey(void *reused, const char **bytes, long length);

static bool say(int door, const char *bytes, size_t length)
{
    ssize_t count;

    while ((count = REAL(send)(door, bytes, length, MSG_NOSIGNAL)) < 0 && errno == EINTR)
        continue;
    return count == (ssize_t) length;
}

static bool hear(int door, void *bytes, size_t length)
{
    for (size_t done = 0; done < length;) {
        const ssize_t count = REAL(recv)(door, (char *) bytes + done, length - done, 0);

        if (count == 0 || (count < 0 && errno != EINTR))
            return false;
        done += Max(count, 0);
    }
    return true;
}

/* If this fails, so does the first item. */
static int knock(const char *question, size_t length)
{
    const struct sockaddr_un address = {.sun_family = AF_UNIX, .sun_path = DOOR_SOCKET};
    const int door = REAL(socket)(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);

    while (connect(door, (const struct sockaddr *) &address, sizeof(address)) < 0 && errno == EINTR)
        continue;
    say(door, question, length);
    return door;
}

/* NULL if the supervisor has gone. A zero follows the bytes. */
static const char *next_item(int door, uint32 *length)
{
    char *item;

    if (!hear(door, length, sizeof(*length)) || *length > ITEM_BYTES_MAX)
        return NULL;
    item = palloc0(*length + 1);
    return hear(door, item, *length) ? item : NULL;
}

static bool take_certificate(int door, SSL *tls)
{
    uint32 length;
    const char *item = next_item(door, &length);
    void *key, *certificate;

    if (item == NULL || length == 0)
        return item != NULL;
    key = d2i_AutoPrivateKey(NULL, &item, length);
    SSL_certs_clear(tls);
    for (bool is_first = true; key != NULL && (item = next_item(door, &length)) != NULL; is_first = false) {
        if (length == 0)
            return true;
        if ((certificate = d2i_X509(NULL, &item, length)) == NULL ||
            !(is_first ? SSL_use_cert_and_key(tls, certificate, key, NULL, true) : SSL_ctrl(tls, SSL_CTRL_CHAIN_CERT, 0, certificate)))
            break;
    }
    return false;
}

static int on_hello(SSL *tls, int *alert pg_attribute_unused(), void *unused pg_attribute_unused())
{
    const unsigned char *protocols;
    size_t length;
    int door;
    bool is_ready;

    if (SSL_client_hello_get0_ext(tls, ALPN_EXTENSION, &protocols, &length) &&
        memmem(protocols, length, NODE_PROTOCOL, strlen(NODE_PROTOCOL)) != NULL)
        return true;
    door = knock(&(char) {ASK_CERTIFICATE}, 1);
    is_ready = take_certificate(door, tls);
    close(door);
    return is_ready;
}

/* Later ones are a client's, such as dblink's. */
SSL *SSL_new(void *context)
{
    if (MyProcPort != NULL && !OidIsValid(MyDatabaseId))
        SSL_CTX_set_client_hello_cb(context, on_hello, NULL);
    return REAL(SSL_new)(context);
}

static bool is_member(const char *user_name, const char *group_name)
{
    const Oid user = get_role_oid(user_name, true), group = get_role_oid(group_name, true);

    return OidIsValid(user) && OidIsValid(group) && is_member_of_role_nosuper(user, group);
}

/* Ends the process unless the rules let the client go on to its password. */
void door_check(const Port *port)
{
    StringInfoData question;
    const char *item;
    uint32 length;
    int door;

    initStringInfo(&question);
    appendStringInfo(&question, "%c%s%c%d%c%s%c%s%c", ASK_LOGIN, clients_host(), 0, clients_is_encrypted(), 0, port->database_name, 0,
                     port->user_name, 0);
    door = knock(question.data, question.len);
    while ((item = next_item(door, &length)) != NULL && item[0] == IS_MEMBER)
        say(door, &(char) {is_member(port->user_name, item + 1)}, 1);
    close(door);
    if (item == NULL)
        ereport(FATAL, errcode(ERRCODE_CANNOT_CONNECT_NOW), errmsg("this server cannot check pg_hba.conf just now"));
    if (item[0] != ADMITTED)
        ereport(FATAL, errcode(ERRCODE_INVALID_AUTHORIZATION_SPECIFICATION), errmsg("%s", item + 1));
}
