/* What the files that let the gateway share a backend offer each other. README.md has the argument. */
#ifndef TIDEMARK_POOLING_H
#define TIDEMARK_POOLING_H

#include "shim.h"

/* Their headers may not be installed, and no field of a Port that is used here moves without them. */
#undef ENABLE_GSS
#undef USE_OPENSSL

#include "datatype/timestamp.h"
#include "lib/stringinfo.h"
#include "libpq/pqformat.h"
#include "nodes/pg_list.h"
#include "utils/hsearch.h"

#pragma GCC visibility push(hidden)

#define each_setting(setting) \
    (struct config_generic **at = get_guc_variables(), **end = at + GetNumConfigOptions(), *setting; \
     at < end && (setting = *at); at++)

struct config_generic;
struct CachedPlanSource;
struct PgBackendStatus;
struct Port;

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

/* A pooled session that could not log in again. */
typedef struct {
    int32 id;
    Oid role, database;
} Stranded;

/* Which of a gateway's sessions is in a backend, or was there last. */
typedef struct {
    /* The number of its PGPROC, and its process id. */
    int backend;
    int32 pid;
    /* The session's, or 0. */
    int32 id;
    TimestampTz since;
    /* The session stays for good, and is known by the backend's process id. */
    bool goes_by_pid;
    /* The gateway may be giving the backend to another session. */
    bool is_vacant;
    uint64 word;
} Tenancy;

/* control.c */
void control_init(void);
void control_note_backend(void);
void control_serve(void) pg_attribute_noreturn();
PooledSession control_ask(int32 id, char verb);
int control_count(uint32 subject, char verb);
StringInfo control_list(Oid role);

/* limits.c */
void limits_init(void);
void limits_check(struct Port *port, bool is_through_gateway);
void limits_leave_to_gateway(void);

/* passwords.c */
void passwords_init(void);
void passwords_note_login(uint64 mark);
void passwords_serve_old(uint64 mark);
uint64 passwords_mark_of(const char *verifier);
bool passwords_still_admit(int backend);
List *passwords_find_stranded(void);

/* waits.c */
bool waits_take_contention(void);

/* tenants.c */
void tenants_init(void);
void tenants_begin(int32 id, bool goes_by_pid);
void tenants_note_report(bool may_leave);
void tenants_note_request(void);
void tenants_note_move(int32 id);
void tenants_go_by_pid(void);
bool tenants_read(int backend, Tenancy *tenancy);
bool tenants_find(int32 pid, Tenancy *tenancy);
bool tenants_find_latest(int32 id, Tenancy *tenancy);
bool tenants_has_changed(const Tenancy *tenancy);
void tenants_forget(const Tenancy *tenancy);
void tenants_read_status(const struct PgBackendStatus *status, Tenancy *tenancy);

/* views.c */
void views_init(void);

/* signals.c */
void signals_init(void);

/* exchange.c */
struct ssl_st *exchange_tls(void);
bool exchange_is_mid_request(void);
bool exchange_has_decrypted_input(void);
void exchange_cancel_if_owed(void);
void exchange_begin(void);

/* session.c */
void session_begin(Opening opening, uint64 password_mark);
bool session_report(StringInfo report);
void session_resume(StringInfo sections);
bool session_holds_locks(void);
bool session_is_worn(void);
void session_pin(void);
bool session_knows_backend(void);
void need_transaction(void);
void add_section(StringInfo report, char tag, const void *bytes, size_t length);
HTAB *find_table(const char *name);

/* caches.c */
void caches_init(void);
void caches_begin(void);
void caches_note_other_settings(void);
void caches_note_function(Oid function);
bool caches_are_mixed(void);
void caches_drop_foreign(void);
void caches_resume(bool is_like_last);

/* libraries.c */
void libraries_check(void);
void libraries_report(StringInfo report);
void libraries_resume(StringInfo section);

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

/* statements.c */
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
