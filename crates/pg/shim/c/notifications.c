/*
 * A notification names its sender by the id that the sender's driver was told.
 *
 * PostgreSQL queues it under the backend's process id, and nobody can tell later which session was there.
 * So a pooled session puts a label before the payload, and each listener's backend takes that off.
 */
#include "pooling.h"

#include "libpq/libpq.h"
#include "nodes/parsenodes.h"
#include "nodes/plannodes.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"

/* What async.c allows, with the last zero. */
#define PAYLOAD_BYTES_MAX (BLCKSZ - NAMEDATALEN - 128)

/* A label is this, which no client sees, and the id. It is in hex, which every encoding leaves alone. */
#define SECRET_BYTES 12
#define LABEL_BYTES (SECRET_BYTES + 8)
static char secret[SECRET_BYTES + 1];

static const PQcommMethods *next_methods;
static PQcommMethods unlabelling_methods;

static char *labelled(char *payload)
{
    if (tenants_own_id() == MyProcPid)
        return payload;
    if (LABEL_BYTES + strlen(payload) < PAYLOAD_BYTES_MAX)
        return psprintf("%s%08x%s", secret, tenants_own_id(), payload);
    /* The listeners will look who is in this backend. */
    session_pin();
    return payload;
}

PlannedStmt *notifications_label(const PlannedStmt *original)
{
    PlannedStmt *plan = copyObjectImpl(original);
    NotifyStmt *statement = castNode(NotifyStmt, plan->utilityStmt);

    statement->payload = labelled(statement->payload ? statement->payload : "");
    return plan;
}

static Datum notify(PG_FUNCTION_ARGS)
{
    char *channel_name = PG_ARGISNULL(0) ? "" : TextDatumGetCString(PG_GETARG_DATUM(0));
    char *payload = PG_ARGISNULL(1) ? "" : TextDatumGetCString(PG_GETARG_DATUM(1));

    return DirectFunctionCall2(pg_notify, CStringGetTextDatum(channel_name), CStringGetTextDatum(labelled(payload)));
}

static int put_notification(StringInfoData body)
{
    int32 sender = pq_getmsgint(&body, 4);
    const char *channel_name = pq_getmsgrawstring(&body), *payload = pq_getmsgrawstring(&body);
    StringInfoData plain;
    Tenancy it;
    int status;

    if (strncmp(payload, secret, SECRET_BYTES) == 0 && strlen(payload) >= LABEL_BYTES) {
        sscanf(payload + SECRET_BYTES, "%8x", (uint32 *) &sender);
        payload += LABEL_BYTES;
    } else if (tenants_find(sender, &it) && !it.goes_by_pid) {
        sender = it.id;
    }
    initStringInfo(&plain);
    pq_sendint32(&plain, sender);
    appendBinaryStringInfo(&plain, channel_name, strlen(channel_name) + 1);
    appendBinaryStringInfo(&plain, payload, strlen(payload) + 1);
    status = next_methods->putmessage('A', plain.data, plain.len);
    pfree(plain.data);
    return status;
}

static int put_message(char type, const char *body, size_t length)
{
    if (type == 'A')
        return put_notification((StringInfoData) {.data = unconstify(char *, body), .len = length});
    return next_methods->putmessage(type, body, length);
}

/* Called at every login, since any session may listen. */
void notifications_begin(void)
{
    next_methods = PqCommMethods;
    unlabelling_methods = *next_methods;
    unlabelling_methods.putmessage = put_message;
    PqCommMethods = &unlabelling_methods;
}

void notifications_init(void)
{
    char bytes[SECRET_BYTES / 2];

    if (!pg_strong_random(bytes, sizeof(bytes)))
        elog(FATAL, "cannot draw random bytes");
    hex_encode(bytes, sizeof(bytes), secret);
    replace_builtin(F_PG_NOTIFY, notify);
}
