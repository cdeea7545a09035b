/* Which session each backend of a gateway serves, for the views and for signals. */
#include "pooling.h"

#include "postmaster/postmaster.h"
#include "storage/ipc.h"
#include "storage/proc.h"
#include "utils/backend_status.h"
#include "utils/timestamp.h"

/* A word has the session's id in its high half. The low half has these, and counts the changes. */
#define GOES_BY_PID 1
#define VACANT 2
#define STAYS 4
#define ONE_CHANGE 8

typedef struct {
    /* Zero unless this is a gateway's backend that may be shared. */
    _Atomic int32 pid;
    _Atomic uint64 word;
    _Atomic TimestampTz since;
} pg_attribute_aligned(PG_CACHE_LINE_SIZE) Place;

/*
 * A transaction sees one copy of the backends' status, which must name the sessions that it describes.
 * So this is kept in the status, at the end of the room for the client's address, which no address reaches.
 */
typedef struct {
    TimestampTz since;
    int32 id;
} Label;

#define LABEL_OF(status) ((char *) (&(status)->st_clientaddr.addr + 1) - sizeof(Label))

/* By the number of a backend's PGPROC. */
static Place *places;
static Place *own;

static struct {
    int32 id;
    bool goes_by_pid, is_vacant, stays;
    uint32 changes;
} now;

void tenants_init(void)
{
    places = map_zeros(MAX_BACKENDS * sizeof(Place));
}

static void publish(void)
{
    now.changes += ONE_CHANGE;
    own->word = (uint64) now.id << 32 | now.changes | (now.goes_by_pid ? GOES_BY_PID : 0) | (now.is_vacant ? VACANT : 0) |
                (now.stays ? STAYS : 0);
}

/* Late, so that whoever waits for the session's end finds it until its locks and its row are gone. */
static void withdraw(int code pg_attribute_unused(), Datum unused pg_attribute_unused())
{
    tenants_note_move(0);
    own->pid = 0;
}

/* For the session that logs in here, if there is one. */
void tenants_begin(int32 id, bool goes_by_pid)
{
    now.id = id;
    now.goes_by_pid = goes_by_pid;
}

void tenants_note_move(int32 id)
{
    volatile PgBackendStatus *status = MyBEEntry;
    Label label = {GetCurrentTimestamp(), id};

    if (now.id != id && now.id != 0 && !now.goes_by_pid)
        traces_leave(now.id, own->since);
    PGSTAT_BEGIN_WRITE_ACTIVITY(status);
    memcpy(LABEL_OF(status), &label, sizeof(label));
    PGSTAT_END_WRITE_ACTIVITY(status);
    own->since = label.since;
    now.id = id;
    publish();
}

/* Called at a session's login. */
void tenants_report_origin(StringInfo report)
{
    const PgBackendStatus *status = MyBEEntry;
    Origin origin = {.at = status->st_proc_start_timestamp, .is_ordinary = !GetAuthenticatedUserIsSuperuser()};

    origin.is_superusers = !origin.is_ordinary;
    memcpy(&origin.address, &status->st_clientaddr.addr, sizeof(origin.address));
    if (status->st_ssl) {
        origin.tls_bits = status->st_sslstatus->ssl_bits;
        strlcpy(origin.tls_version, status->st_sslstatus->ssl_version, sizeof(origin.tls_version));
        strlcpy(origin.tls_cipher, status->st_sslstatus->ssl_cipher, sizeof(origin.tls_cipher));
    }
    add_section(report, SECTION_ORIGIN, &origin, sizeof(origin));
}

/* In 15, whoever was a superuser at the login may SET SESSION AUTHORIZATION. The backend's login must not lend that. */
static void limit_powers(const Origin *origin pg_attribute_unused())
{
#if !IS_18
    static bool was_opened_by_superuser;
    bool is_superuser;

    was_opened_by_superuser |= GetAuthenticatedUserIsSuperuser();
    is_superuser = was_opened_by_superuser && !origin->is_ordinary;
    if (is_superuser != GetAuthenticatedUserIsSuperuser())
        SetAuthenticatedUserId(GetAuthenticatedUserId(), is_superuser);
#endif
}

/* The setting is_superuser goes by the session's login. It lends no power. */
static void show_powers(const Origin *origin)
{
    if (origin->is_superusers != origin->is_ordinary && origin->is_superusers != GetSessionUserIsSuperuser())
        SetSessionAuthorization(GetSessionUserId(), origin->is_superusers);
}

/* A session has one backend_start and one address, wherever it is. */
void tenants_resume_origin(StringInfo section)
{
    volatile PgBackendStatus *status = MyBEEntry;
    Origin origin;

    pq_copymsgbytes(section, (char *) &origin, sizeof(origin));
    PGSTAT_BEGIN_WRITE_ACTIVITY(status);
    status->st_proc_start_timestamp = origin.at;
    PGSTAT_END_WRITE_ACTIVITY(status);
    clients_show(&origin.address);
    limit_powers(&origin);
    show_powers(&origin);
}

void tenants_note_report(bool may_leave)
{
    now.is_vacant = may_leave && !now.goes_by_pid;
    if (own != NULL) {
        publish();
        return;
    }
    own = &places[number_of_process(MyProc)];
    on_shmem_exit(withdraw, 0);
    if (!now.goes_by_pid)
        control_note_pooled();
    tenants_note_move(now.id);
    own->pid = MyProcPid;
}

void tenants_note_request(void)
{
    if (now.is_vacant) {
        now.is_vacant = false;
        publish();
    }
}

void tenants_note_stay(void)
{
    if (own != NULL && !now.stays) {
        now.stays = true;
        publish();
    }
}

/* What this session's driver was told. */
int32 tenants_own_id(void)
{
    return own == NULL || now.goes_by_pid ? MyProcPid : now.id;
}

bool tenants_read(int backend, Tenancy *tenancy)
{
    const Place *place = &places[backend];

    if ((tenancy->pid = place->pid) == 0)
        return false;
    tenancy->backend = backend;
    tenancy->word = place->word;
    tenancy->since = place->since;
    tenancy->id = tenancy->word >> 32;
    tenancy->goes_by_pid = tenancy->word & GOES_BY_PID;
    tenancy->is_vacant = tenancy->word & VACANT;
    tenancy->stays = tenancy->word & STAYS;
    return true;
}

bool tenants_find(int32 pid, Tenancy *tenancy)
{
    for (int i = 0; i < MaxBackends; i++) {
        if (tenants_read(i, tenancy) && tenancy->pid == pid)
            return true;
    }
    return false;
}

/* A session leaves its id in each backend that it has used, until the next comes. */
bool tenants_find_latest(int32 id, Tenancy *tenancy)
{
    Tenancy other;
    bool is_found = false;

    for (int i = 0; i < MaxBackends; i++) {
        if (tenants_read(i, &other) && other.id == id && (!is_found || other.since > tenancy->since)) {
            *tenancy = other;
            is_found = true;
        }
    }
    return is_found;
}

bool tenants_has_changed(const Tenancy *tenancy)
{
    return places[tenancy->backend].pid != tenancy->pid || places[tenancy->backend].word != tenancy->word;
}

/* For a backend that has been told to end. */
void tenants_forget(const Tenancy *tenancy)
{
    int32 pid = tenancy->pid;

    atomic_compare_exchange_strong(&places[tenancy->backend].pid, &pid, 0);
}

/* Fills in the session that a copy of a backend's status describes. */
void tenants_read_status(const PgBackendStatus *status, Tenancy *tenancy)
{
    Label label;

    memcpy(&label, LABEL_OF(status), sizeof(label));
    tenancy->pid = status->st_procpid;
    tenancy->id = label.id;
    tenancy->since = label.since;
}
