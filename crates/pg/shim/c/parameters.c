/*
 * What a session's client has been told by ParameterStatus. Drivers quote strings and read dates by it.
 *
 * PostgreSQL remembers that by backend, and so would tell only one session there of a reload.
 */
#include "pooling.h"

#include "utils/guc_tables.h"
#include "utils/memutils.h"

/* Those of PostgreSQL's own that it reports and that can be set. */
static List *parameters;

/* Their values in that order, as the gateway has them. */
static StringInfoData told;

void parameters_begin(void)
{
    MemoryContext outer = MemoryContextSwitchTo(TopMemoryContext);

    for each_setting(setting) {
        if ((setting->flags & GUC_REPORT) && setting->context >= PGC_SUSET && !(setting->flags & GUC_NO_RESET_ALL))
            parameters = lappend(parameters, setting);
    }
    initStringInfo(&told);
    MemoryContextSwitchTo(outer);
}

static const char *last_told(const struct config_generic *setting)
{
    return setting->last_reported != NULL ? setting->last_reported : "";
}

void parameters_report(StringInfo report)
{
    StringInfoData values;
    ListCell *cell;

    initStringInfo(&values);
    foreach (cell, parameters)
        appendBinaryStringInfo(&values, last_told(lfirst(cell)), strlen(last_told(lfirst(cell))) + 1);
    if (values.len == told.len && memcmp(values.data, told.data, told.len) == 0)
        return;
    add_section(report, SECTION_PARAMETERS, values.data, values.len);
    parameters_resume(&values);
}

void parameters_resume(StringInfo section)
{
    resetStringInfo(&told);
    appendBinaryStringInfo(&told, section->data, section->len);
}

/* Called when a session has moved in, and PostgreSQL believes that it has reported all. */
void parameters_tell(void)
{
    StringInfoData values = told, message;
    ListCell *cell;

    foreach (cell, parameters) {
        const struct config_generic *setting = lfirst(cell);

        if (strcmp(pq_getmsgrawstring(&values), last_told(setting)) == 0)
            continue;
        pq_beginmessage(&message, 'S');
        pq_sendstring(&message, setting->name);
        pq_sendstring(&message, last_told(setting));
        pq_endmessage(&message);
    }
}
