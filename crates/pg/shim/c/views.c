/*
 * The views show a pooled session by the id that its driver was told, so that an id which was read names
 * one session, wherever that has gone since. Functions that take a process id take that too.
 *
 * A backend is shown by its own process id if its last session has moved on, or if its session goes by that.
 *
 * pg_stat_activity has each pooled session, though it is in no backend. Throwing a user out must miss none. So if
 * no gateway lists a session that could not log in again, its backend is shown by its process id too.
 */
#include "pooling.h"

#include <netdb.h>

#include "access/htup_details.h"
#include "catalog/pg_authid.h"
#include "executor/executor.h"
#include "executor/spi.h"
#include "funcapi.h"
#include "storage/proc.h"
#include "utils/acl.h"
#include "utils/array.h"
#include "utils/backend_status.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/memutils.h"
#include "utils/timestamp.h"
#include "utils/wait_event.h"

#define ALL (-1)

/* The backends that are shown by a session's id, in the order of their process ids. */
typedef struct {
    /* The gateways are asked for these when they are first needed. */
    List *listed;
    bool has_asked;
    int count;
    Tenancy at[FLEXIBLE_ARRAY_MEMBER];
} Aliases;

static int by_pid(const void *one, const void *other)
{
    return ((const Tenancy *) one)->pid - ((const Tenancy *) other)->pid;
}

static int by_id(const void *one, const void *other)
{
    return ((const Tenancy *) one)->id - ((const Tenancy *) other)->id;
}

static int by_id_latest_first(const void *one, const void *other)
{
    const Tenancy *a = one, *b = other;

    return a->id != b->id ? a->id - b->id : (a->since < b->since) - (a->since > b->since);
}

static const Tenancy *look_up(const Aliases *aliases, int32 pid)
{
    Tenancy key = {.pid = pid};

    return bsearch(&key, aliases->at, aliases->count, sizeof(Tenancy), by_pid);
}

static Aliases *new_aliases(int room)
{
    Aliases *aliases = palloc(sizeof(Aliases) + room * sizeof(Tenancy));

    *aliases = (Aliases) {0};
    return aliases;
}

static List *listed_of(Aliases *aliases)
{
    if (!aliases->has_asked)
        aliases->listed = control_list();
    aliases->has_asked = true;
    return aliases->listed;
}

static bool can_go_by_id(Aliases *aliases, const Tenancy *it)
{
    int32 own_pid = MyProc->lockGroupLeader ? MyProc->lockGroupLeader->pid : MyProcPid;
    ListCell *cell;

    if (it->backend < 0 || it->pid == own_pid || passwords_still_admit(it->backend))
        return true;
    foreach (cell, listed_of(aliases)) {
        if (((ListedSession *) lfirst(cell))->id == it->id)
            return true;
    }
    return false;
}

static Aliases *all_tenancies(void)
{
    Aliases *all = new_aliases(MaxBackends);

    for (int i = 0; i < MaxBackends; i++)
        all->count += tenants_read(i, &all->at[all->count]);
    return all;
}

/* Keeps those that are shown. One that came after `as_of` is not the session that was looked at. */
static Aliases *sift(Aliases *aliases, TimestampTz as_of)
{
    int32 last_id = 0;
    int count = aliases->count;

    qsort(aliases->at, count, sizeof(Tenancy), by_id_latest_first);
    aliases->count = 0;
    for (int i = 0; i < count; i++) {
        Tenancy it = aliases->at[i];

        if (it.id != last_id && it.since <= as_of && !it.goes_by_pid && can_go_by_id(aliases, &it))
            aliases->at[aliases->count++] = it;
        last_id = it.id;
    }
    qsort(aliases->at, aliases->count, sizeof(Tenancy), by_pid);
    return aliases;
}

/* For this transaction's copy of the backends' status: all, or only one session's. */
static Aliases *aliases_of_status(int32 only)
{
    int count = pgstat_fetch_stat_numbackends();
    Aliases *aliases = new_aliases(count);

    for (int i = 1; i <= count; i++) {
        Tenancy *it = &aliases->at[aliases->count], now;

        tenants_read_status(status_at_index(i), it);
        if (it->id < POOLED_ID_MIN || (only != ALL && it->id != only))
            continue;
        it->backend = tenants_find(it->pid, &now) ? now.backend : -1;
        it->goes_by_pid = it->backend >= 0 && now.goes_by_pid && now.id == it->id;
        it->is_vacant = status_at_index(i)->st_state == STATE_IDLE;
        aliases->count++;
    }
    return sift(aliases, DT_NOEND);
}

static Datum shown(const Aliases *aliases, Datum pid)
{
    const Tenancy *alias = look_up(aliases, DatumGetInt32(pid));

    return alias ? Int32GetDatum(alias->id) : pid;
}

static Datum backend_of(Datum id)
{
    Tenancy it;

    return DatumGetInt32(id) >= POOLED_ID_MIN && tenants_find_latest(DatumGetInt32(id), &it) ? Int32GetDatum(it.pid) : id;
}

/*
 * Goes over the rows that a function has just stored, which may have an `other_column` of process ids.
 * Unless all are `wanted`, only that session's or backend's is kept.
 */
static void rename_rows(FunctionCallInfo fcinfo, const Aliases *aliases, const char *other_column, int32 wanted)
{
    ReturnSetInfo *result = (ReturnSetInfo *) fcinfo->resultinfo;
    TupleDesc columns = result->setDesc;
    int pid = SPI_fnumber(columns, "pid") - 1, other = other_column ? SPI_fnumber(columns, other_column) - 1 : -1;
    TupleTableSlot *row = MakeSingleTupleTableSlot(columns, &TTSOpsMinimalTuple);
    MemoryContext outer = MemoryContextSwitchTo(result->econtext->ecxt_per_query_memory);
    Tuplestorestate *renamed = tuplestore_begin_heap(result->allowedModes & SFRM_Materialize_Random, false, work_mem);

    MemoryContextSwitchTo(outer);
    while (tuplestore_gettupleslot(result->setResult, true, false, row)) {
        int32 real;

        slot_getallattrs(row);
        real = DatumGetInt32(row->tts_values[pid]);
        row->tts_values[pid] = shown(aliases, row->tts_values[pid]);
        if (other >= 0 && !row->tts_isnull[other])
            row->tts_values[other] = shown(aliases, row->tts_values[other]);
        if (wanted == ALL || wanted == real || wanted == DatumGetInt32(row->tts_values[pid]))
            tuplestore_putvalues(renamed, columns, row->tts_values, row->tts_isnull);
    }
    ExecDropSingleTupleTableSlot(row);
    tuplestore_end(result->setResult);
    result->setResult = renamed;
}

static void fill(TupleTableSlot *row, const char *name, Datum value)
{
    int column = SPI_fnumber(row->tts_tupleDescriptor, name) - 1;

    row->tts_values[column] = value;
    row->tts_isnull[column] = false;
}

static void fill_origin(TupleTableSlot *row, const Origin *origin)
{
    char host[NI_MAXHOST], port[NI_MAXSERV];

    fill(row, "backend_start", TimestampTzGetDatum(origin->at));
    if (getnameinfo(&origin->address.any, sizeof(origin->address), host, sizeof(host), port, sizeof(port),
                    NI_NUMERICHOST | NI_NUMERICSERV) == 0) {
        clean_ipv6_addr(origin->address.any.sa_family, host);
        fill(row, "client_addr", DirectFunctionCall1(inet_in, CStringGetDatum(host)));
        fill(row, "client_port", Int32GetDatum(atoi(port)));
    }
    fill(row, "ssl", BoolGetDatum(origin->tls_bits != 0));
    if (origin->tls_bits != 0) {
        fill(row, "sslversion", CStringGetTextDatum(origin->tls_version));
        fill(row, "sslcipher", CStringGetTextDatum(origin->tls_cipher));
        fill(row, "sslbits", Int32GetDatum(origin->tls_bits));
    }
    fill(row, "gss_auth", BoolGetDatum(false));
    fill(row, "gss_enc", BoolGetDatum(false));
}

/* With as much as PostgreSQL would show this user. */
static void add_idle_row(ReturnSetInfo *result, const ListedSession *session)
{
    TupleTableSlot *row = ExecStoreAllNullTuple(MakeSingleTupleTableSlot(result->setDesc, &TTSOpsVirtual));
    Trace trace;

    fill(row, "pid", Int32GetDatum(session->id));
    fill(row, "usesysid", ObjectIdGetDatum(session->role));
    fill(row, "datid", ObjectIdGetDatum(session->database));
    fill(row, "application_name", CStringGetTextDatum(session->application));
    if (has_privs_of_role(GetUserId(), session->role) || has_privs_of_role(GetUserId(), ROLE_PG_READ_ALL_STATS)) {
        fill_origin(row, &session->origin);
        fill(row, "state", CStringGetTextDatum("idle"));
        fill(row, "state_change", TimestampTzGetDatum(session->idle_since));
        fill(row, "backend_type", CStringGetTextDatum(GetBackendTypeDesc(B_BACKEND)));
        fill(row, "wait_event_type", CStringGetTextDatum(pgstat_get_wait_event_type(WAIT_EVENT_CLIENT_READ)));
        fill(row, "wait_event", CStringGetTextDatum(pgstat_get_wait_event(WAIT_EVENT_CLIENT_READ)));
        fill(row, "query", CStringGetTextDatum(""));
        if (traces_find(session, &trace)) {
            fill(row, "query", CStringGetTextDatum(pgstat_clip_activity(trace.query)));
            fill(row, "query_start", TimestampTzGetDatum(trace.query_start));
        }
    } else {
        fill(row, "query", CStringGetTextDatum("<insufficient privilege>"));
    }
    tuplestore_puttupleslot(result->setResult, row);
    ExecDropSingleTupleTableSlot(row);
}

/* The listed sessions that no backend's row describes. A backend that one has used before its last loses its alias. */
static List *find_absent(Aliases *aliases)
{
    List *absent = NIL;
    ListCell *cell;
    Trace trace;

    qsort(aliases->at, aliases->count, sizeof(Tenancy), by_id);
    foreach (cell, listed_of(aliases)) {
        ListedSession *session = lfirst(cell);
        Tenancy key = {.id = session->id}, *it = bsearch(&key, aliases->at, aliases->count, sizeof(Tenancy), by_id);

        if (it != NULL && it->is_vacant && traces_find(session, &trace) && trace.since > it->since)
            it->goes_by_pid = true;
        if (it == NULL || it->goes_by_pid)
            absent = lappend(absent, session);
    }
    sift(aliases, DT_NOEND);
    return absent;
}

static Datum activity(PG_FUNCTION_ARGS)
{
    NullableDatum argument = fcinfo->args[0];
    int32 wanted = argument.isnull ? ALL : DatumGetInt32(argument.value);
    Aliases *aliases = aliases_of_status(ALL);
    List *absent = wanted == ALL || wanted >= POOLED_ID_MIN ? find_absent(aliases) : NIL;
    ListCell *cell;

    fcinfo->args[0].isnull |= wanted >= POOLED_ID_MIN;
    pg_stat_get_activity(fcinfo);
    fcinfo->args[0] = argument;
    rename_rows(fcinfo, aliases, "leader_pid", wanted);
    foreach (cell, absent) {
        const ListedSession *session = lfirst(cell);

        if (wanted == ALL || wanted == session->id)
            add_idle_row((ReturnSetInfo *) fcinfo->resultinfo, session);
    }
    return 0;
}

static Datum progress(PG_FUNCTION_ARGS)
{
    bool is_of_indexes = pg_strcasecmp(TextDatumGetCString(PG_GETARG_DATUM(0)), "CREATE INDEX") == 0;

    pg_stat_get_progress_info(fcinfo);
    /* The view calls it current_locker_pid. */
    rename_rows(fcinfo, aliases_of_status(ALL), is_of_indexes ? "param6" : NULL, ALL);
    return 0;
}

static Datum own_id(PG_FUNCTION_ARGS pg_attribute_unused())
{
    PG_RETURN_INT32(tenants_own_id());
}

static Datum backend_pid(PG_FUNCTION_ARGS)
{
    PgBackendStatus *status = status_with_id(PG_GETARG_INT32(0));
    Tenancy it;

    if (status == NULL)
        PG_RETURN_NULL();
    tenants_read_status(status, &it);
    return shown(aliases_of_status(it.id), Int32GetDatum(it.pid));
}

/* It reads all locks at its first call, and returns one at each. */
static Datum locks(PG_FUNCTION_ARGS)
{
    static Aliases *aliases;
    bool is_first = SRF_IS_FIRSTCALL(), is_null = false;
    TimestampTz as_of = GetCurrentTimestamp();
    Datum row = pg_lock_status(fcinfo), pid;
    HeapTupleData tuple;
    TupleDesc columns;
    int column;

    if (fcinfo->isnull)
        return row;
    if (is_first) {
        Aliases *found = sift(all_tenancies(), as_of);

        if (aliases == NULL)
            aliases = MemoryContextAlloc(TopMemoryContext, sizeof(Aliases) + MaxBackends * sizeof(Tenancy));
        memcpy(aliases, found, sizeof(Aliases) + found->count * sizeof(Tenancy));
    }
    columns = ((FuncCallContext *) fcinfo->flinfo->fn_extra)->tuple_desc;
    column = SPI_fnumber(columns, "pid");
    tuple = (HeapTupleData) {.t_data = DatumGetHeapTupleHeader(row)};
    tuple.t_len = HeapTupleHeaderGetDatumLength(tuple.t_data);
    pid = heap_getattr(&tuple, column, columns, &is_null);
    if (is_null || look_up(aliases, DatumGetInt32(pid)) == NULL)
        return row;
    pid = shown(aliases, pid);
    return HeapTupleGetDatum(heap_modify_tuple_by_cols(&tuple, columns, 1, &column, &pid, &is_null));
}

static Datum blockers(PGFunction find, Datum id)
{
    TimestampTz as_of = GetCurrentTimestamp();
    ArrayType *found = DatumGetArrayTypeP(DirectFunctionCall1(find, backend_of(id)));
    int count = ArrayGetNItems(ARR_NDIM(found), ARR_DIMS(found));
    int32 *pids = (int32 *) ARR_DATA_PTR(found);
    Aliases *alias = new_aliases(1);

    for (int i = 0; i < count; i++) {
        alias->count = pids[i] != 0 && tenants_find(pids[i], alias->at);
        pids[i] = DatumGetInt32(shown(sift(alias, as_of), Int32GetDatum(pids[i])));
    }
    PG_RETURN_ARRAYTYPE_P(found);
}

static Datum lock_blockers(PG_FUNCTION_ARGS)
{
    return blockers(pg_blocking_pids, PG_GETARG_DATUM(0));
}

static Datum snapshot_blockers(PG_FUNCTION_ARGS)
{
    return blockers(pg_safe_snapshot_blocking_pids, PG_GETARG_DATUM(0));
}

static Datum log_memory(PG_FUNCTION_ARGS)
{
    return DirectFunctionCall1(pg_log_backend_memory_contexts, backend_of(PG_GETARG_DATUM(0)));
}

#if IS_18
static Datum call_for_backend(PGFunction function, FunctionCallInfo fcinfo)
{
    Datum id = fcinfo->args[0].value, result;

    fcinfo->args[0].value = backend_of(id);
    result = function(fcinfo);
    fcinfo->args[0].value = id;
    return result;
}

static Datum backend_io(PG_FUNCTION_ARGS)
{
    return call_for_backend(pg_stat_get_backend_io, fcinfo);
}

static Datum backend_wal(PG_FUNCTION_ARGS)
{
    return call_for_backend(pg_stat_get_backend_wal, fcinfo);
}

static Datum reset_backend(PG_FUNCTION_ARGS)
{
    return call_for_backend(pg_stat_reset_backend_stats, fcinfo);
}
#endif

void views_init(void)
{
#if IS_18
    replace_builtin(F_PG_STAT_GET_BACKEND_IO, backend_io);
    replace_builtin(F_PG_STAT_GET_BACKEND_WAL, backend_wal);
    replace_builtin(F_PG_STAT_RESET_BACKEND_STATS, reset_backend);
#endif
    replace_builtin(F_PG_BACKEND_PID, own_id);
    replace_builtin(F_PG_STAT_GET_ACTIVITY, activity);
    replace_builtin(F_PG_STAT_GET_PROGRESS_INFO, progress);
    replace_builtin(F_PG_STAT_GET_BACKEND_PID, backend_pid);
    replace_builtin(F_PG_LOCK_STATUS, locks);
    replace_builtin(F_PG_BLOCKING_PIDS, lock_blockers);
    replace_builtin(F_PG_SAFE_SNAPSHOT_BLOCKING_PIDS, snapshot_blockers);
    replace_builtin(F_PG_LOG_BACKEND_MEMORY_CONTEXTS, log_memory);
}
