/* Has the supervisor run a query on a query node, as this session's role. The other end is primary/src/offload.rs. */
#include "shim.h"

#include <sys/socket.h>
#include <sys/un.h>

#include "catalog/pg_authid.h"
#include "catalog/pg_type.h"
#include "commands/dbcommands.h"
#include "executor/tuptable.h"
#include "mb/pg_wchar.h"
#include "storage/latch.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/syscache.h"
#include "utils/tuplestore.h"
#include "utils/wait_event.h"

/* All that can change an answer. The node refuses a value that it does not honour. */
static const char *const SETTINGS[] = {
    "array_nulls", "backslash_quote", "bytea_output", "DateStyle", "default_text_search_config", "extra_float_digits", "IntervalStyle",
    "lc_monetary", "lc_numeric", "lc_time", "quote_all_identifiers", "standard_conforming_strings", "TimeZone", "timezone_abbreviations",
    "transform_null_equals", "xmlbinary", "xmloption",
};

typedef struct Link {
    int socket;
    size_t at, end;
    char bytes[1 << 16];
} Link;

static void await(int socket, int event, long ms)
{
    WaitLatchOrSocket(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH | event, socket, ms, PG_WAIT_EXTENSION);
    ResetLatch(MyLatch);
    exit_if_fenced();
    CHECK_FOR_INTERRUPTS();
}

static bool transmit(int socket, const char *bytes, size_t length)
{
    while (length > 0) {
        const ssize_t count = REAL(send)(socket, bytes, length, MSG_NOSIGNAL | MSG_DONTWAIT);

        if (count < 0 && errno != EAGAIN && errno != EINTR)
            return false;
        if (count < 0)
            await(socket, WL_SOCKET_WRITEABLE, 1000);
        bytes += Max(count, 0);
        length -= Max(count, 0);
    }
    return true;
}

static bool receive(Link *link, void *into, size_t length)
{
    while (length > 0) {
        const size_t taken = Min(length, link->end - link->at);
        ssize_t count;

        memcpy(into, link->bytes + link->at, taken);
        link->at += taken;
        into = (char *) into + taken;
        if ((length -= taken) == 0)
            break;
        count = REAL(recv)(link->socket, link->bytes, sizeof(link->bytes), MSG_DONTWAIT);
        if (count == 0 || (count < 0 && errno != EAGAIN && errno != EINTR))
            return false;
        if (count < 0)
            await(link->socket, WL_SOCKET_READABLE, 1000);
        link->at = 0;
        link->end = Max(count, 0);
    }
    return true;
}

static void add(StringInfo request, const char *item)
{
    appendBinaryStringInfo(request, item, strlen(item) + 1);
}

/* As a client would be told of it. */
static Oid sent_as(Oid type)
{
    return type == UNKNOWNOID ? TEXTOID : getBaseType(type);
}

/* Its length, and then strings: the database, the login, the query, its columns' types, and settings' names and values. */
static StringInfo request_for(const char *sql, TupleDesc columns, int count)
{
    HeapTuple role = SearchSysCacheCopy1(AUTHOID, ObjectIdGetDatum(GetUserId()));
    const bool can_log_in = role != NULL && ((Form_pg_authid) GETSTRUCT(role))->rolcanlogin;
    StringInfo request = makeStringInfo();

    appendStringInfoSpaces(request, sizeof(uint32));
    add(request, get_database_name(MyDatabaseId));
    add(request, GetUserNameFromId(can_log_in ? GetUserId() : GetSessionUserId(), false));
    add(request, sql);
    for (int at = 0; at < count; at++)
        appendStringInfo(request, "%u ", sent_as(TupleDescAttr(columns, at)->atttypid));
    add(request, "");
    add(request, "role");
    add(request, can_log_in ? "none" : GetUserNameFromId(GetUserId(), false));
    for (size_t at = 0; at < lengthof(SETTINGS); at++) {
        add(request, SETTINGS[at]);
        add(request, GetConfigOption(SETTINGS[at], false, false));
    }
    *(uint32 *) request->data = request->len - sizeof(uint32);
    return request;
}

/* Each value has its length first, or one of the marks of layout.rs in its place. */
static const char *take_rows(Link *link, TupleDesc columns, int count, Tuplestorestate *rows)
{
    MemoryContext of_row = AllocSetContextCreate(CurrentMemoryContext, "offloaded row", ALLOCSET_DEFAULT_SIZES), outer;
    FmgrInfo *readers = palloc(count * sizeof(FmgrInfo));
    Oid *parameters = palloc(count * sizeof(Oid)), reader;
    Datum *values = palloc0(columns->natts * sizeof(Datum));
    bool *nulls = memset(palloc(columns->natts), true, columns->natts), is_refusal = false;
    StringInfo value = makeStringInfo();
    int32 length;

    for (int at = 0; at < count; at++) {
        getTypeBinaryInputInfo(getBaseType(TupleDescAttr(columns, at)->atttypid), &reader, &parameters[at]);
        fmgr_info(reader, &readers[at]);
    }
    for (int at = 0; receive(link, &length, sizeof(length));) {
        if (length == OFFLOAD_END)
            return NULL;
        if (length == OFFLOAD_REFUSAL) {
            is_refusal = true;
            continue;
        }
        nulls[at] = length == OFFLOAD_NULL;
        if (!nulls[at]) {
            resetStringInfo(value);
            enlargeStringInfo(value, length);
            if (!receive(link, value->data, length))
                break;
            value->data[value->len = length] = '\0';
            if (is_refusal)
                return value->data;
            if (readers[at].fn_oid == F_ENUM_RECV && !SearchSysCacheExists2(ENUMTYPOIDNAME, ObjectIdGetDatum(parameters[at]), CStringGetDatum(value->data)))
                return "an enum's labels have changed meanwhile";
            outer = MemoryContextSwitchTo(of_row);
            values[at] = ReceiveFunctionCall(&readers[at], value, parameters[at], -1);
            MemoryContextSwitchTo(outer);
        }
        if (++at == count) {
            tuplestore_putvalues(rows, columns, values, nulls);
            MemoryContextReset(of_row);
            CHECK_FOR_INTERRUPTS();
            at = 0;
        }
    }
    return "its supervisor does not answer";
}

/* The test that each comes back byte for byte is analytic/exact_types.rs, which fails for one that it has no values of. */
static bool can_come_back(Oid type)
{
    static const Oid EXACT[] = {
        BITOID, BOOLOID, BOXOID, BPCHAROID, BYTEAOID, CHAROID, CIDROID, CIRCLEOID, DATEMULTIRANGEOID, DATEOID, DATERANGEOID, FLOAT4OID,
        FLOAT8OID, INETOID, INT2OID, INT4MULTIRANGEOID, INT4OID, INT4RANGEOID, INT8MULTIRANGEOID, INT8OID, INT8RANGEOID, INTERVALOID,
        JSONBOID, JSONOID, LINEOID, LSEGOID, MACADDR8OID, MACADDROID, MONEYOID, NAMEOID, NUMERICOID, NUMMULTIRANGEOID, NUMRANGEOID,
        OIDOID, PATHOID, PG_LSNOID, POINTOID, POLYGONOID, TEXTOID, TIDOID, TIMEOID, TIMESTAMPOID, TIMESTAMPTZOID, TIMETZOID,
        TSMULTIRANGEOID, TSRANGEOID, TSTZMULTIRANGEOID, TSTZRANGEOID, TSVECTOROID, UUIDOID, VARBITOID, VARCHAROID, XID8OID, XIDOID,
    };

    for (size_t at = 0; at < lengthof(EXACT); at++) {
        if (type == EXACT[at] || type == get_array_type(EXACT[at]))
            return true;
    }
    return type_is_enum(type);
}

/* Fills the first `count` columns of all the rows. If it returns a reason, the rows so far are to be dropped. */
const char *errand_run(const char *sql, TupleDesc columns, int count, Tuplestorestate *rows)
{
    const struct sockaddr_un address = {.sun_family = AF_UNIX, .sun_path = OFFLOAD_SOCKET};
    const char *volatile refusal = "its supervisor does not answer";
    StringInfo request = request_for(sql, columns, count);
    Link *link = palloc0(sizeof(Link));

    for (int at = 0; at < count; at++) {
        if (!can_come_back(sent_as(TupleDescAttr(columns, at)->atttypid)))
            return "it gives rows, xml, or values of another type that might not come back as they are, such as a user's or an extension's";
    }
    /* Values are read as if the client had sent them. */
    if (pg_get_client_encoding() != PG_UTF8)
        return "the client's encoding is not UTF8";
    /* A commit shows here before a majority has it, and on a query node only afterwards. */
    for (const XLogRecPtr seen = ring_flush(); channel->safe_log < seen;)
        await(PGINVALID_SOCKET, 0, 1);

    link->socket = REAL(socket)(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
    PG_TRY();
    {
        if (connect(link->socket, (const struct sockaddr *) &address, sizeof(address)) == 0 && transmit(link->socket, request->data, request->len))
            refusal = take_rows(link, columns, count, rows);
    }
    PG_FINALLY();
    {
        close(link->socket);
    }
    PG_END_TRY();
    return refusal;
}
