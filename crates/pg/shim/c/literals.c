/*
 * Tells a query node of each date, time, interval, amount of money or value of an extension's type that its PostgreSQL
 * reads in a function's text.
 *
 * Such a literal's value may go by the clock or by a setting. The client's own backend would keep the first value, with
 * the function or with a prepared statement's plan, but here each query has a new backend. So the node remembers the
 * values, and stops a query that gets another. No function can catch that, as it could an error.
 */
#include "shim.h"

#include "catalog/pg_language.h"
#include "catalog/pg_type.h"
#include "common/hashfn.h"
#include "parser/parse_node.h"
#include "tcop/pquery.h"
#include "utils/date.h"
#include "utils/datum.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/timestamp.h"

/* The query node knows these hints. */
#define WITH_PLAN "tidemark.planned"
#define WITH_FUNCTION "tidemark.kept"

/* Such a function keeps its own plans, and in them those of the SQL functions that it calls. */
static bool has_procedural_function;

void literals_note_language(Oid language)
{
    has_procedural_function |= language != SQLlanguageId && language != ClanguageId && language != INTERNALlanguageId;
}

/* The planner reads a body in a context of its own. If that is ever named otherwise, more is refused, and no less. */
static bool is_inlined_in_clients_query(void)
{
    return CurrentMemoryContext->parent == MessageContext && strncmp(CurrentMemoryContext->name, "inline_", strlen("inline_")) == 0;
}

/* NULL if nothing would keep it. */
static const char *keeper(void)
{
    const ParseState *parser = readings_parser_of_constant();

    /* Only a function's own text can name its variables. A dynamic statement is read anew each time. */
    if (parser == NULL || parser->p_post_columnref_hook == NULL)
        return NULL;
    if (is_inlined_in_clients_query())
        return WITH_PLAN;
    /* From 18 on, a function in SQL keeps its plans too. */
    if (has_procedural_function || PG_VERSION_NUM >= 180000)
        return WITH_FUNCTION;
    /* The planner calls a function that is declared immutable. */
    return ActivePortal == NULL ? WITH_PLAN : NULL;
}

static char *numbers_of(Oid type, Datum value)
{
    const Interval *interval = (const Interval *) value;
    const TimeTzADT *time = (const TimeTzADT *) value;

    /* PostgreSQL too compares such constants by their bytes. */
    if (type >= FirstNormalObjectId && !get_typbyval(type)) {
        const int16 length = get_typlen(type);
        const void *bytes = length == -1 ? (void *) PG_DETOAST_DATUM(value) : DatumGetPointer(value);

        return psprintf(UINT64_FORMAT, hash_bytes_extended(bytes, datumGetSize(PointerGetDatum(bytes), false, length), 0));
    }
    switch (type) {
    case DATEOID:
        return psprintf("%d", DatumGetInt32(value));
    case INTERVALOID:
        return psprintf("%d,%d," INT64_FORMAT, interval->month, interval->day, interval->time);
    case TIMETZOID:
        return psprintf(INT64_FORMAT ",%d", time->time, time->zone);
    default:
        return psprintf(INT64_FORMAT, DatumGetInt64(value));
    }
}

/* The node's engine writes its own readings in the same way. */
static Datum read_and_tell(PGFunction input, Oid type, FunctionCallInfo fcinfo)
{
    const Datum value = input(fcinfo);
    const char *hint = keeper();
    const bool has_modifier = type == INTERVALOID || type >= FirstNormalObjectId;

    if (hint != NULL && !fcinfo->isnull) {
        ereport(INFO, errhint("%s", hint),
                errmsg("%s %u %d %s", numbers_of(type, value), type, has_modifier ? PG_GETARG_INT32(2) : -1, PG_GETARG_CSTRING(0)));
    }
    return value;
}

#define TELLING(input, type) static Datum telling_##input(PG_FUNCTION_ARGS) { return read_and_tell(input, type, fcinfo); }
TELLING(cash_in, MONEYOID)
TELLING(date_in, DATEOID)
TELLING(interval_in, INTERVALOID)
TELLING(time_in, TIMEOID)
TELLING(timestamp_in, TIMESTAMPOID)
TELLING(timestamptz_in, TIMESTAMPTZOID)
TELLING(timetz_in, TIMETZOID)

/* Whether it is the input function of an extension's type, for a literal that is kept. Any may read dates, however it is declared. */
bool literals_are_read_by(Oid function)
{
    Oid type, input, parameter;

    if (keeper() == NULL || (type = get_func_rettype(function)) < FirstNormalObjectId || !get_typisdefined(type))
        return false;
    getTypeInputInfo(type, &input, &parameter);
    return input == function;
}

static PGFunction extensions_input;

static Datum telling_extensions_input(PG_FUNCTION_ARGS)
{
    fcinfo->flinfo->fn_addr = extensions_input;
    return read_and_tell(extensions_input, get_func_rettype(fcinfo->flinfo->fn_oid), fcinfo);
}

/* Just before a function is called. */
void literals_note_call(FmgrInfo *function)
{
    if (literals_are_read_by(function->fn_oid)) {
        extensions_input = function->fn_addr;
        function->fn_addr = telling_extensions_input;
    }
}

/* These replace the watchers of pooling, since no session is pooled here. */
void literals_init(void)
{
    replace_builtin(F_CASH_IN, telling_cash_in);
    replace_builtin(F_DATE_IN, telling_date_in);
    replace_builtin(F_INTERVAL_IN, telling_interval_in);
    replace_builtin(F_TIME_IN, telling_time_in);
    replace_builtin(F_TIMESTAMP_IN, telling_timestamp_in);
    replace_builtin(F_TIMESTAMPTZ_IN, telling_timestamptz_in);
    replace_builtin(F_TIMETZ_IN, telling_timetz_in);
}
