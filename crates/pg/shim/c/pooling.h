/* What the files that let the gateway share a backend offer each other. README.md has the argument. */
#ifndef TIDEMARK_POOLING_H
#define TIDEMARK_POOLING_H

#include "shim.h"

/* Their headers may not be installed, and no field of a Port that is used here moves without them. */
#undef ENABLE_GSS
#undef USE_OPENSSL

#include <netinet/in.h>

#include "datatype/timestamp.h"
#include "lib/stringinfo.h"
#include "libpq/pqformat.h"
#include "nodes/pg_list.h"
#include "utils/hsearch.h"

#pragma GCC visibility push(hidden)

struct CachedPlanSource;
struct HeapTupleData;
struct ParseState;
struct PgBackendStatus;
struct PGPROC;
struct PLpgSQL_function;
struct Port;
struct Query;

/* How a backend came to be. */
typedef enum {
    /* A client logs in through the gateway, which may then share the backend. */
    OPENED_BY_LOGIN,
    /* The gateway needs one more, for clients that have logged in before. */
    OPENED_FOR_POOL
} Opening;

/* What a gateway says of one of its sessions. */
typedef struct {
    Oid role;
    /* The process id of the backend that it is in, and that no other session will have; or 0. */
    int32 backend;
} PooledSession;

typedef union {
    struct sockaddr_in6 longest;
    struct sockaddr_in four;
    struct sockaddr any;
} ClientAddress;

/* When a session logged in, and from where. What is said of TLS is of its gateway's connection. */
typedef struct {
    TimestampTz at;
    ClientAddress address;
    /* Zero without TLS. */
    int32 tls_bits;
    char tls_version[15];
    /* Its role was a superuser then. An earlier release's session may have neither this nor the other. */
    bool is_superusers;
    char tls_cipher[47];
    /* Its role was none. The gateway sets this too, by the session's identity. */
    bool is_ordinary;
} Origin;

StaticAssertDecl(sizeof(Origin) == ORIGIN_BYTES, "the gateway lists that many");

/* A pooled session, as its gateway lists it. */
typedef struct {
    int32 id;
    Oid role, database;
    TimestampTz idle_since;
    Origin origin;
    const char *application;
} ListedSession;

/* A session's last statement, in the backend that it came to at `since`. */
typedef struct {
    int32 id;
    Oid role;
    TimestampTz since, query_start;
    char query[1024];
} Trace;

/* Which of a gateway's sessions is in a backend, or was there last. */
typedef struct {
    /* The number of its PGPROC, and its process id. */
    int backend;
    int32 pid;
    /* The session's, or 0. */
    int32 id;
    TimestampTz since;
    /* The session has had the backend from its login on, and is known by the backend's process id. */
    bool goes_by_pid;
    /* The gateway may be giving the backend to another session. */
    bool is_vacant;
    /* The session has asked for its process id, and keeps the backend for good. */
    bool stays;
    uint64 word;
} Tenancy;

/* batches.c */
void batches_begin(const char *sections, size_t length, StringInfo input);
bool batches_go_on(bool has_session_left, StringInfo input);
bool batches_take_frame(const char *frame, size_t length);
void batches_stop(void);

/* frames.c */
void frames_put_header(char *header, size_t length, XLogRecPtr needed);

/* control.c */
void control_init(void);
void control_note_backend(void);
void control_serve(void) pg_attribute_noreturn();
PooledSession control_ask(int32 id, char verb);
int control_count(uint32 subject, char verb);
void control_note_pooled(void);
List *control_list(void);

/* clients.c */
void clients_begin(const char *caller);
void clients_show(const ClientAddress *address);
void clients_bind(bool is_in_use);
const struct sockaddr_storage *clients_peer(void);
const char *clients_host(void);
bool clients_is_encrypted(void);

/* door.c */
void door_check(const struct Port *port);

/* guesses.c */
void guesses_init(void);
void guesses_wait_out_debt(void);
void guesses_note_wrong_password(void);

/* limits.c */
void limits_init(void);
void limits_check(struct Port *port, bool is_through_gateway);
void limits_leave_to_gateway(void);
void limits_refuse_if_in_use(Node *statement);

/* passwords.c */
void passwords_init(void);
void passwords_note_login(uint64 mark);
void passwords_serve_old(uint64 mark);
uint64 passwords_mark_of(const char *verifier);
bool passwords_still_admit(int backend);

/* peer.c */
void peer_begin(struct Port *port);
bool peer_holds_locks(const struct PGPROC *backend);
void peer_note_wait(bool is_beginning);
void peer_note_work(void);

/* silence.c */
bool silence_has_lasted(int socket, bool holds_locks);
bool silence_is_left_to_keepalives(int socket);

/* waits.c */
bool waits_take_contention(void);

/* tenants.c */
void tenants_init(void);
void tenants_begin(int32 id, bool goes_by_pid);
void tenants_note_report(bool may_leave);
void tenants_note_request(void);
void tenants_note_move(int32 id);
void tenants_note_stay(void);
void tenants_report_origin(StringInfo report);
void tenants_resume_origin(StringInfo section);
int32 tenants_own_id(void);
bool tenants_read(int backend, Tenancy *tenancy);
bool tenants_find(int32 pid, Tenancy *tenancy);
bool tenants_find_latest(int32 id, Tenancy *tenancy);
bool tenants_has_changed(const Tenancy *tenancy);
void tenants_forget(const Tenancy *tenancy);
void tenants_read_status(const struct PgBackendStatus *status, Tenancy *tenancy);

/* traces.c */
void traces_init(void);
void traces_leave(int32 id, TimestampTz since);
bool traces_find(const ListedSession *session, Trace *trace);

/* views.c */
void views_init(void);

/* signals.c */
void signals_init(void);

/* notifications.c */
void notifications_init(void);
void notifications_begin(void);

/* exchange.c */
struct ssl_st *exchange_tls(void);
bool exchange_is_at_last_message(void);
bool exchange_is_mid_request(void);
bool exchange_has_decrypted_input(void);
int exchange_requests_in_hand(bool is_running);
void exchange_begin(void);

/* cancels.c */
void cancels_begin(void);
void cancels_add_request(void);
void cancels_owe_requests_in_hand(void);
void cancels_between_messages(void);
void cancels_note_reply(char type);
void cancels_note_setting(void);
void cancels_note_function(Oid function);
void cancels_forget(void);
void cancels_before_utility(struct Node *statement);

/* session.c */
void session_begin(Opening opening, uint64 password_mark);
bool session_report(StringInfo report);
void session_resume(StringInfo sections);
bool session_holds_locks(void);
bool session_is_worn(void);
void session_pin(void);
void need_transaction(void);
void add_section(StringInfo report, char tag, const void *bytes, size_t length);
HTAB *find_table(const char *name);
HTAB *find_table_under(MemoryContext parent, const char *name);

/* caches.c */
void caches_init(void);
void caches_begin(void);
void caches_note_other_settings(void);
bool caches_may_hold_custom_values(void);
void caches_note_function(Oid function);
void caches_note_run(const struct PLpgSQL_function *function);
bool caches_are_mixed(void);
void caches_drop_foreign(void);
void caches_keep_what_follows(void);
void caches_note_new_function(void);
void caches_resume(bool is_like_last);

/* libraries.c */
void libraries_load(void);
void libraries_check(void);

/* readings.c */
void readings_init(void);
void readings_begin(void);
void readings_expect(bool prepares);
void readings_note_moment(const char *text, bool has_date, bool has_zone);
void readings_note_prepared(void);
void readings_note_inlining(Oid function);
void readings_note_query(struct ParseState *state, struct Query *query);
uint64 readings_count(void);
void readings_note_plan(const char *text);
void readings_note_printed_plan(const char *text);
void readings_look_at(struct PLpgSQL_function *function);
bool readings_keep_session(void);

/* functions.c */
void functions_note_compiled(struct PLpgSQL_function *function, struct HeapTupleData *row, const char *source,
                             bool has_users_type);
void functions_note_use(struct PLpgSQL_function *function);
void functions_report(StringInfo report);
void functions_resume(StringInfo section);

/* shortcut.c */
int shortcut_socket(void);
void shortcut_consider(StringInfo offer);
void shortcut_take(void);

/* cursors.c */
void cursors_begin(void);
void cursors_report(StringInfo report);
void cursors_resume(StringInfo section);

/* changes.c */
void changes_watch(void);

/* Each of these reports what has changed, or returns false if the session cannot leave just now. */

/* settings.c */
void settings_begin(void);
void settings_note_assignment(const struct config_generic *setting, bool is_change);
void settings_note_unknown_change(void);
bool settings_report(StringInfo report);
void settings_check_for_new(void);
bool settings_resume(StringInfo section);
bool settings_are_worn(void);

/* counts.c */
void counts_init(void);
void counts_resume(void);

/* deferred.c */
void deferred_init(void);
void deferred_forget(void);
void deferred_add(const char *name, struct CachedPlanSource *plan, TimestampTz prepared_at, bool from_sql);
int deferred_left(void);
void deferred_enter_all(void);
void deferred_before_message(char type, const char *body, size_t length);
void deferred_before_command(Node *command);

/* statements.c. A session with more stays where it is. */
#define SESSION_STATEMENTS_MAX 1024
HTAB *statements_table(void);
void statements_begin(void);
bool statements_report(StringInfo report);
void statements_define(StringInfo section);
void statements_resume(StringInfo section);
void statements_forget_costs(void);
bool statements_are_worn(void);
size_t statements_size_of(const struct CachedPlanSource *plan);
void statements_write(StringInfo body, const struct CachedPlanSource *plan, bool from_sql);
struct CachedPlanSource *statements_build(StringInfoData body);

/* unnamed.c */
void unnamed_begin(void);
struct CachedPlanSource *last_saved_plan(void);
struct CachedPlanSource *lasting_plan_of(const char *text);
void unnamed_note_parsed(void);
bool unnamed_report(StringInfo report);
void unnamed_resume(StringInfo section);
bool unnamed_is_due(void);
bool unnamed_exists(void);

/* parameters.c */
void parameters_begin(void);
void parameters_report(StringInfo report);
void parameters_resume(StringInfo section);
void parameters_tell(void);

/* sequences.c */
bool sequences_report(StringInfo report);
void sequences_resume(StringInfo section);
void sequences_init(void);
void sequences_restore(void);

#pragma GCC visibility pop

#endif
