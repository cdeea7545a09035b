/* Whether a session can leave its backend, what it takes along, and how the next one moves in. */
#include "pooling.h"

#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_authid.h"
#include "catalog/pg_database.h"
#include "libpq/libpq-be.h"
#include "storage/bufmgr.h"
#include "storage/proc.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/memutils.h"
#include "utils/resowner.h"
#include "utils/syscache.h"

static Opening opened;
static uint64 password;
static bool is_shared, has_reported, is_pinned;

static HTAB *portals, *locks;

/* Where the memory context of a hash table has its name, counted from the table. */
static ptrdiff_t table_name_offset;

static const char *find_table_name(MemoryContext parent, const char *name)
{
    for (MemoryContext child = parent->firstchild; child != NULL; child = child->nextchild) {
        if (child->ident != NULL && strcmp(child->ident, name) == 0)
            return child->ident;
    }
    return NULL;
}

static void measure_table_name_offset(void)
{
    HASHCTL shape = {.keysize = sizeof(int), .entrysize = sizeof(int)};
    HTAB *sample = hash_create("tidemark sample", 1, &shape, HASH_ELEM | HASH_BLOBS);

    table_name_offset = find_table_name(TopMemoryContext, "tidemark sample") - (char *) sample;
    hash_destroy(sample);
}

/* PostgreSQL keeps a session's state in hash tables that are static, but that can be found by name. */
HTAB *find_table(const char *name)
{
    return find_table_under(TopMemoryContext, name);
}

HTAB *find_table_under(MemoryContext parent, const char *name)
{
    const char *found = find_table_name(parent, name);

    if (table_name_offset == 0)
        measure_table_name_offset();
    return found ? (HTAB *) (found - table_name_offset) : NULL;
}

void session_begin(Opening opening, uint64 password_mark)
{
    password = password_mark;
    opened = opening;
    is_shared = true;
    portals = find_table("Portal hash");
    locks = find_table("LOCALLOCK hash");
    if (portals == NULL || locks == NULL)
        elog(FATAL, "this PostgreSQL keeps its cursors and locks where Tidemark cannot see them");
    settings_begin();
    statements_begin();
    unnamed_begin();
    readings_begin();
    cursors_begin();
    parameters_begin();
    cancels_begin();
    exchange_begin();
}

/* For the rest of the session, which the backend does not outlive. */
void session_pin(void)
{
    is_pinned = true;
}

void session_note_function(Oid function)
{
    caches_note_function(function);
    cancels_note_function(function);
    switch (function) {
    case F_SET_CONFIG:
        /* It may make a custom setting, which cannot be watched until the statement has ended. */
        if (caches_may_hold_custom_values())
            caches_drop_foreign();
        cancels_note_setting();
        break;
    case F_LASTVAL:
    case F_SETVAL_REGCLASS_INT8:
    case F_SETVAL_REGCLASS_INT8_BOOL:
        if (is_shared)
            sequences_restore();
        break;
    case F_PG_BACKEND_PID:
        tenants_note_stay();
        session_pin();
        break;
    case F_SETSEED:
        session_pin();
    }
}

void session_note_utility(Node *statement)
{
    deferred_before_command(statement);
    cancels_before_utility(statement);
    limits_refuse_if_in_use(statement);
    if (IsA(statement, ListenStmt) || IsA(statement, LoadStmt))
        session_pin();
    if (is_shared)
        readings_expect(IsA(statement, PrepareStmt));
    if (IsA(statement, CreateFunctionStmt))
        caches_keep_what_follows();
}

void session_note_utility_end(Node *statement)
{
    if (IsA(statement, PrepareStmt))
        readings_note_prepared();
    if (is_shared && IsA(statement, CreateFunctionStmt))
        caches_note_new_function();
    if (is_shared)
        settings_check_for_new();
}

void add_section(StringInfo report, char tag, const void *bytes, size_t length)
{
    pq_sendbyte(report, tag);
    pq_sendint32(report, length);
    appendBinaryStringInfo(report, bytes, length);
}

/* PostgreSQL counts backends against these limits, so each session must keep its own. */
static bool has_connection_limit(void)
{
    MemoryContext outer = CurrentMemoryContext;
    HeapTuple role, database;
    bool is_limited;

    StartTransactionCommand();
    role = SearchSysCacheCopy1(AUTHOID, ObjectIdGetDatum(GetAuthenticatedUserId()));
    database = SearchSysCacheCopy1(DATABASEOID, ObjectIdGetDatum(MyDatabaseId));
    is_limited = role == NULL || ((Form_pg_authid) GETSTRUCT(role))->rolconnlimit >= 0 || database == NULL ||
                 ((Form_pg_database) GETSTRUCT(database))->datconnlimit >= 0;
    CommitTransactionCommand();
    MemoryContextSwitchTo(outer);
    return is_limited;
}

/* All that a backend keeps from its login for good. Sessions share backends only where it is equal. */
static void report_identity(StringInfo report)
{
    StringInfoData identity;

    initStringInfo(&identity);
    pq_sendbyte(&identity, GetAuthenticatedUserIsSuperuser());
    pq_sendint64(&identity, password);
    pq_sendint32(&identity, GetAuthenticatedUserId());
    pq_sendint32(&identity, MyDatabaseId);
    appendStringInfo(&identity, "user%c%s%cdatabase%c%s%c", 0, MyProcPort->user_name, 0, 0,
                     MyProcPort->database_name, 0);
    add_section(report, SECTION_IDENTITY, identity.data, identity.len);
}

/* Between transactions, a lock is an advisory one. */
bool session_holds_locks(void)
{
    return hash_get_num_entries(locks) > 0;
}

/* Between transactions, a portal is a held cursor. A temporary table's buffers outlive its rollback. */
static bool holds_something(void)
{
    Oid temporary_schema, its_toast;

    GetTempNamespaceState(&temporary_schema, &its_toast);
    return OidIsValid(temporary_schema) || NLocBuffer > 0 || session_holds_locks() ||
           hash_get_num_entries(portals) > 0 || GetSessionUserId() != GetAuthenticatedUserId() ||
           IdleSessionTimeout > 0 || ExitOnAnyError || readings_keep_session();
}

static bool report_state(StringInfo report)
{
    if (is_pinned)
        return false;
    libraries_check();
    parameters_report(report);
    functions_report(report);
    cursors_report(report);
    return !is_pinned && !holds_something() && settings_report(report) && statements_report(report) &&
           unnamed_report(report) && sequences_report(report) && !is_pinned;
}

static bool report_all(StringInfo report)
{
    bool may_leave;

    if (has_reported)
        return report_state(report);
    has_reported = true;
    report_identity(report);
    passwords_note_login(password);
    if (opened == OPENED_FOR_POOL) {
        /* It has no session yet, and the first will bring its own settings. */
        libraries_check();
        may_leave = true;
    } else {
        tenants_report_origin(report);
        is_pinned |= has_connection_limit();
        may_leave = report_state(report);
    }
    caches_begin();
    return may_leave;
}

/*
 * Called between transactions. Returns whether the session can go on in another backend.
 *
 * It raises no error, after which PostgreSQL would try its ReadyForQuery again for ever. A report that
 * fails is emptied. Parts of it have been noted as sent, so the session can then never leave.
 */
bool session_report(StringInfo report)
{
    MemoryContext outer = CurrentMemoryContext;
    const int header_bytes = report->len;
    volatile bool may_leave = false;

    PG_TRY();
    {
        may_leave = report_all(report);
    }
    PG_CATCH();
    {
        session_pin();
        report->len = header_bytes;
        AbortCurrentTransaction();
        AtEOXact_HashTables(false);
        CurrentResourceOwner = NULL;
        MemoryContextSwitchTo(outer);
        FlushErrorState();
    }
    PG_END_TRY();
    return may_leave;
}

bool session_is_worn(void)
{
    return settings_are_worn() || statements_are_worn();
}

/* Most sessions move in without looking at the catalogs. */
void need_transaction(void)
{
    if (!IsTransactionState())
        StartTransactionCommand();
}

void session_resume(StringInfo sections)
{
    MemoryContext outer = CurrentMemoryContext;
    StringInfoData statements = {0};
    bool is_like_last = true, is_newcomer = false;
    int32 id = 0;

    /* The client's next message is already here, and must not run in half a session. */
    ExitOnAnyError = true;
    counts_resume();
    while (sections->cursor < sections->len) {
        char tag = pq_getmsgbyte(sections);
        StringInfoData section = {.len = pq_getmsgint(sections, 4)};

        section.data = unconstify(char *, pq_getmsgbytes(sections, section.len));
        if (tag == SECTION_SETTINGS)
            is_like_last = settings_resume(&section);
        else if (tag == SECTION_DEFINITION)
            statements_define(&section);
        else if (tag == SECTION_STATEMENTS)
            statements = section;
        else if (tag == SECTION_SEQUENCES)
            sequences_resume(&section);
        else if (tag == SECTION_UNNAMED)
            unnamed_resume(&section);
        else if (tag == SECTION_PARAMETERS)
            parameters_resume(&section);
        else if (tag == SECTION_FUNCTIONS)
            functions_resume(&section);
        else if (tag == SECTION_CURSORS)
            cursors_resume(&section);
        else if (tag == SECTION_ORIGIN)
            tenants_resume_origin(&section);
        else if (tag == SECTION_ID)
            id = pq_getmsgint(&section, 4);
        else if (tag == SECTION_NEWCOMER)
            is_newcomer = true;
        else if (tag == SECTION_OLD_PASSWORD)
            passwords_serve_old(pq_getmsgint64(&section));
        else
            elog(FATAL, "the gateway sent a section of the unknown kind %d", tag);
    }
    caches_resume(is_like_last && !is_newcomer);
    statements_resume(&statements);
    if (IsTransactionState())
        CommitTransactionCommand();
    /* This goes nowhere: it compares with what another session was told. */
    ReportChangedGUCOptions();
    tenants_note_move(id);
    ExitOnAnyError = false;
    MemoryContextSwitchTo(outer);
}
