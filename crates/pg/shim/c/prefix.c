/*
 * Reserves the prefix "tidemark.", so that a misspelt setting is refused. For that it defines those that are stored
 * here and heeded elsewhere: by query nodes, and by the supervisor.
 */
#include "shim.h"

#include <limits.h>

#include "miscadmin.h"
#include "utils/guc.h"

#define FOR_QUERY_NODES "For the analytic endpoint. "

enum { SCATTER_OFF, SCATTER_ON, SCATTER_ALWAYS };

static const struct config_enum_entry SCATTERINGS[] = {
    {"off", SCATTER_OFF, false}, {"on", SCATTER_ON, false},  {"always", SCATTER_ALWAYS, false},
    {"false", SCATTER_OFF, true}, {"true", SCATTER_ON, true}, {"no", SCATTER_OFF, true},
    {"yes", SCATTER_ON, true},   {"0", SCATTER_OFF, true},   {"1", SCATTER_ON, true},
    {NULL, 0, false},
};

/* Nothing here reads them. */
static char *read_at;
static int max_wait_ms, fallback_timeout_ms, time_limit_ms, scattering = SCATTER_ON;
static bool keeps_totals, falls_back, ignores_stored;

/* A superuser may store any position for analysts. A login here that would take it is warned, and goes without. */
static bool check_read_at(char **value, void **extra pg_attribute_unused(), GucSource source)
{
    /* A query node chooses its row store's position, by the session's settings. No function can ask for another. */
    if (confinement_is_on() ? source != PGC_S_SESSION : pg_strcasecmp(*value, "latest") == 0)
        return true;
    if (source == PGC_S_TEST) {
        GUC_check_errcode(ERRCODE_INSUFFICIENT_PRIVILEGE);
        GUC_check_errmsg("only a superuser may store a tidemark.read_at other than latest");
        return superuser();
    }
    if (!confinement_is_on() && pg_strcasecmp(*value, "available") == 0)
        return true;
    GUC_check_errcode(ERRCODE_FEATURE_NOT_SUPPORTED);
    GUC_check_errmsg("only a session of the analytic endpoint can read at another position, as tidemark.read_at = '%s' asks", *value);
    GUC_check_errhint("To get old rows back, copy them from there, or use \"tidemark rows-at\".");
    return false;
}

static bool check_time_limit(int *value pg_attribute_unused(), void **extra pg_attribute_unused(), GucSource source)
{
    GUC_check_errcode(ERRCODE_CANT_CHANGE_RUNTIME_PARAM);
    GUC_check_errmsg("tidemark.time_limit can only be stored, by ALTER ROLE, ALTER DATABASE or ALTER SYSTEM");
    return source != PGC_S_SESSION && source != PGC_S_CLIENT;
}

static void define_time(const char *name, const char *meaning, int *ms, int default_ms, GucContext context, GucIntCheckHook check)
{
    DefineCustomIntVariable(name, meaning, NULL, ms, default_ms, 0, INT_MAX, context, GUC_UNIT_MS, check, NULL, NULL);
}

/* After every other setting of ours has been defined. */
void prefix_reserve(void)
{
    /* A replica heeds this and the next, and so defines them itself. */
    if (!channel->replica)
        DefineCustomStringVariable("tidemark.read_at", FOR_QUERY_NODES "Here a position or a time can only be stored, for a role or a database.",
                                   NULL, &read_at, "latest", PGC_USERSET, confinement_is_on() ? GUC_NO_SHOW_ALL : 0, check_read_at, NULL, NULL);
    /* A query node has judged its sessions' settings itself. */
    if (confinement_is_on())
        return;
    if (!channel->replica)
        define_time("tidemark.max_wait", FOR_QUERY_NODES "How long a query waits for its position.", &max_wait_ms, 5000, PGC_USERSET, NULL);
    define_time("tidemark.fallback_timeout", FOR_QUERY_NODES "For how long the row store may answer.", &fallback_timeout_ms, 600 * 1000,
                PGC_USERSET, NULL);
    define_time("tidemark.time_limit", FOR_QUERY_NODES "A limit on each statement's time that a session cannot lift.", &time_limit_ms, 0,
                PGC_SUSET, check_time_limit);
    DefineCustomBoolVariable("tidemark.fallback", FOR_QUERY_NODES "Whether the row store answers what the engine cannot.", NULL, &falls_back, true,
                             PGC_USERSET, 0, NULL, NULL, NULL);
    DefineCustomBoolVariable("tidemark.keep_totals", FOR_QUERY_NODES "Whether repeated aggregates read only what changed.", NULL, &keeps_totals, true,
                             PGC_USERSET, 0, NULL, NULL, NULL);
    DefineCustomEnumVariable("tidemark.scatter", FOR_QUERY_NODES "Whether a large query uses all query nodes.", NULL, &scattering, SCATTER_ON,
                             SCATTERINGS, PGC_USERSET, 0, NULL, NULL, NULL);
    DefineCustomBoolVariable("tidemark.ignore_stored_settings", "Leaves out all that ALTER SYSTEM has stored. It takes only --set.", NULL,
                             &ignores_stored, false, PGC_POSTMASTER, GUC_DISALLOW_IN_AUTO_FILE, NULL, NULL, NULL);
    MarkGUCPrefixReserved("tidemark");
}
