/*
 * Authentication: SCRAM for clients, and proof of its key for the gateway.
 *
 * pg_hba.conf cannot choose a method by who is asking, so it says "trust" and leaves the choice to
 * this hook. That is safe only because PostgreSQL does not start without the shim.
 */
#include "replica.h"

#include <fcntl.h>

#include "common/hmac.h"
#include "common/sha2.h"
#include "libpq/auth.h"
#include "libpq/crypt.h"
#include "libpq/libpq.h"
#include "libpq/sasl.h"
#include "libpq/scram.h"
#include "replication/walsender.h"
#include "storage/ipc.h"
#include "utils/builtins.h"
#include "utils/memutils.h"

#define CHALLENGE_BYTES 56

int RAND_bytes(unsigned char *bytes, int count);

static ClientAuthentication_hook_type next_hook;

static uint8 gateway_key[128];
static ssize_t gateway_key_bytes;

/*
 * The gateway chooses the random bytes of a client's password exchange, afresh for each connection. So it
 * can close the backend while the client is silent, and bring another to the same point later.
 */
static struct {
    char bytes[LOGIN_SEED_BYTES];
    int left;
    bool is_in_use;
} seed;

int RAND_bytes(unsigned char *bytes, int count)
{
    if (!seed.is_in_use || count > seed.left)
        return randoms_draw(bytes, count);
    seed.left -= count;
    memcpy(bytes, seed.bytes + seed.left, count);
    return 1;
}

static void take_particulars(const char *text)
{
    int id, keeps_backend, seed_at = 0;

    if (sscanf(text, "%*d %d %d %n", &id, &keeps_backend, &seed_at) != 2 || strlen(text + seed_at) != 2 * sizeof(seed.bytes))
        return;
    tenants_begin(id, keeps_backend);
    seed.left = hex_decode(text + seed_at, 2 * sizeof(seed.bytes), seed.bytes);
}

/* Nothing is sent or received in here, so TLS never draws from the seed. */
static int seeded_exchange(void *state, const char *input, int length, char **output, int *output_length, const char **detail)
{
    int result;

    seed.is_in_use = true;
    clients_bind(true);
    result = pg_be_scram_mech.exchange(state, input, length, output, output_length, detail);
    clients_bind(false);
    seed.is_in_use = false;
    return result;
}

static char *seeded_verifier(const char *password)
{
    char *verifier;

    seed.is_in_use = true;
    verifier = pg_be_scram_build_secret(password);
    seed.is_in_use = false;
    return verifier;
}

/* Removes a parameter that the gateway puts at the head of a startup packet, and returns its value. */
static const char *take_parameter(Port *port, const char *name)
{
    const char *value;

    if (port->guc_options == NIL || strcmp(linitial(port->guc_options), name) != 0)
        return NULL;
    value = lsecond(port->guc_options);
    port->guc_options = list_delete_first_n(port->guc_options, 2);
    return value;
}

static void expected_proof(const uint8 *challenge, uint8 *proof)
{
    pg_hmac_ctx *mac = pg_hmac_create(PG_SHA256);

    if (mac == NULL || pg_hmac_init(mac, gateway_key, gateway_key_bytes) < 0 ||
        pg_hmac_update(mac, challenge, CHALLENGE_BYTES) < 0 ||
        pg_hmac_final(mac, proof, PG_SHA256_DIGEST_LENGTH) < 0)
        elog(FATAL, "cannot compute the gateway's proof");
    pg_hmac_free(mac);
}

static bool gateway_proves_itself(void)
{
    uint8 challenge[CHALLENGE_BYTES], proof[PG_SHA256_DIGEST_LENGTH], difference = 0;
    uint64 term[] = {pg_hton64(channel->epoch), pg_hton64(channel->term)};
    uint32 identity[] = {pg_hton32(MyProcPid), pg_hton32(cancel_key())};
    StringInfoData message;

    if (gateway_key_bytes <= 0 || !pg_strong_random(challenge, sizeof(challenge)))
        return false;
    memcpy(challenge, term, sizeof(term));
    memcpy(challenge + sizeof(term), identity, sizeof(identity));
    control_note_backend();
    sendAuthRequest(MyProcPort, GATEWAY_CHALLENGE, (const char *) challenge, sizeof(challenge));
    initStringInfo(&message);
    pq_startmsgread();
    if (pq_getbyte() != 'p' || pq_getmessage(&message, 2 * sizeof(proof)) != 0 || message.len != sizeof(proof))
        return false;
    expected_proof(challenge, proof);
    for (size_t i = 0; i < sizeof(proof); i++)
        difference |= proof[i] ^ (uint8) message.data[i];
    return difference == 0;
}

static bool is_operators(const Port *port)
{
    return port->application_name && strcmp(port->application_name, OPERATOR_APPLICATION) == 0;
}

/* Whoever has the key can be any role already. This lets an ordinary driver prove it. */
static char *verifier_for(Port *port, const char **detail)
{
    /* At an old position the roles' own passwords are old too. */
    if (gateway_key_bytes > 0 && (is_operators(port) || (channel->read_only && !channel->replica)))
        return seeded_verifier(pnstrdup((const char *) gateway_key, gateway_key_bytes));
    return get_role_password(port->user_name, detail);
}

/* What PostgreSQL does for the method scram-sha-256. */
static void check_password(Port *port, char *verifier, const char *detail, bool is_direct)
{
    pg_be_sasl_mech scram = pg_be_scram_mech;
    int status;

    /* Only a gateway knows its clients' addresses. */
    if (is_direct)
        guesses_wait_out_debt();
    scram.exchange = seeded_exchange;
    status = CheckSASLAuth(&scram, port, verifier, &detail);
    if (status == STATUS_EOF)
        proc_exit(0);
    if (status == STATUS_OK && verifier != NULL)
        return;
    if (is_direct)
        guesses_note_wrong_password();
    ereport(FATAL, errcode(ERRCODE_INVALID_PASSWORD), errmsg("password authentication failed for user \"%s\"", port->user_name),
            detail ? errdetail_log("%s", detail) : 0);
}

/* What 15 has no notion of. A pool's backend serves only sessions that have given its role's password. */
static void finish_login(Port *port pg_attribute_unused())
{
#if IS_18
    MemoryContext outer = MemoryContextSwitchTo(TopMemoryContext);

    MyClientConnectionInfo.authn_id = pstrdup(port->user_name);
    MyClientConnectionInfo.auth_method = uaSCRAM;
    /* The operator's commands override the other stored timeouts themselves. */
    if (is_operators(port))
        port->guc_options = list_concat(port->guc_options, list_make2(pstrdup("transaction_timeout"), pstrdup("0")));
    MemoryContextSwitchTo(outer);
#endif
}

static const char *caller_in(const char *purpose)
{
    static const char start[] = GATEWAY_FOR_LOGIN " ";

    return strncmp(purpose, start, strlen(start)) == 0 ? purpose + strlen(start) : NULL;
}

static void on_authentication(Port *port, int status)
{
    const char *purpose = take_parameter(port, GATEWAY_PARAMETER);
    const char *core = purpose && !channel->replica ? take_parameter(port, GATEWAY_CORE_PARAMETER) : NULL;
    bool is_for_pool = purpose != NULL && strcmp(purpose, GATEWAY_FOR_POOL) == 0 && !channel->replica;
    const char *detail = NULL;
    char *verifier;

    if (purpose != NULL && !gateway_proves_itself())
        ereport(FATAL, errcode(ERRCODE_INVALID_AUTHORIZATION_SPECIFICATION),
                errmsg("only this cluster's gateway may set \"%s\"", GATEWAY_PARAMETER));
    /* The gateway has a lobby of its own for the logins that it passes on. */
    if (purpose != NULL)
        lobby_admit();
    peer_begin(port);
    clients_begin(purpose != NULL ? caller_in(purpose) : NULL);
    /* To a read replica it only says who its client is, and then passes bytes on. */
    if (channel->replica)
        purpose = NULL;
    if (core != NULL)
        take_particulars(core);
    if (purpose != NULL && strcmp(purpose, GATEWAY_FOR_CONTROL) == 0) {
        if (core != NULL && strchr(core, ' ') != NULL)
            control_note_pooled();
        control_serve();
    }
    freshness_await_roles();
    verifier = verifier_for(port, &detail);
    /* Only a private row store has a socket file, and whoever can reach that can read its pages. */
    if (!is_for_pool && port->raddr.addr.ss_family != AF_UNIX) {
        /* No rule can lock the cluster itself out. Its own logins take only its key. */
        if (gateway_key_bytes <= 0 || !is_operators(port))
            door_check(port);
        check_password(port, verifier, detail, purpose == NULL);
    }
    lobby_admit();
    finish_login(port);
    freshness_admit();
    if (!is_for_pool)
        limits_check(port, purpose != NULL);
    if (core != NULL)
        placement_begin(atoi(core));
    if (next_hook)
        next_hook(port, status);
    libraries_load();
    notifications_begin();
    /* A replication connection keeps its backend, and the gateway only passes its bytes on. */
    if (purpose != NULL && !am_walsender)
        session_begin(is_for_pool ? OPENED_FOR_POOL : OPENED_BY_LOGIN, passwords_mark_of(verifier));
}

void admit_init(void)
{
    int file = open(GATEWAY_KEY_FILE, O_RDONLY);

    if (file >= 0) {
        gateway_key_bytes = read(file, gateway_key, sizeof(gateway_key));
        close(file);
        /* It opens every role, so it must not be there for pg_read_file. */
        unlink(GATEWAY_KEY_FILE);
    }
    lobby_init();
    control_init();
    guesses_init();
    limits_init();
    passwords_init();
    tenants_init();
    traces_init();
    views_init();
    signals_init();
    notifications_init();
    caches_init();
    readings_init();
    sequences_init();
    deferred_init();
    counts_init();
    next_hook = ClientAuthentication_hook;
    ClientAuthentication_hook = on_authentication;
}
