/* A session's settings: those from its role, its database and its startup packet, and those it has SET. */
#include "pooling.h"

#include "catalog/pg_authid.h"
#include "mb/pg_wchar.h"
#include "utils/guc_tables.h"
#include "utils/memutils.h"
#include "utils/plancache.h"
#include "utils/timestamp.h"

/*
 * A custom setting such as app.user exists from its first use on, and cannot be removed. It is
 * hidden from later sessions by this suffix, which no name can have and which keeps the names sorted.
 */
#define HIDDEN "\x01"
#define HIDDEN_MAX 1000

#define SECTION_BYTES_MAX (64 << 10)

#define each_setting(setting) \
    (struct config_generic **at = get_guc_variables(), **end = at + GetNumConfigOptions(), *setting; \
     at < end && (setting = *at); at++)

/* What a setting is when no session has a say. */
typedef struct {
    const struct config_generic *setting;
    GucSource source;
    char *value;
} Default;

/* An entry of the section. */
typedef struct {
    const char *name, *value;
    GucSource source;
    GucContext context;
    Oid role;
    bool is_custom;
} Described;

static MemoryContext defaults_memory;
static List *defaults;
static TimestampTz defaults_loaded_at;

static bool may_have_changed = true;
static int settings_count, hidden_count;

/* The section as the gateway has it. */
static StringInfoData reported;

static bool is_from_session(GucSource source)
{
    return source >= PGC_S_GLOBAL && source != PGC_S_OVERRIDE;
}

/* The others describe one transaction, or keep the session where it is. */
static bool can_move(const struct config_generic *setting)
{
    return setting->context >= PGC_SUSET && (!(setting->flags & GUC_NO_RESET_ALL) || strcmp(setting->name, "role") == 0);
}

static bool is_hidden(const struct config_generic *setting)
{
    return setting->name[strlen(setting->name) - 1] == HIDDEN[0];
}

/* Whether it exists only because the session has named it. */
static bool is_invented(const struct config_generic *setting)
{
    return (setting->flags & GUC_CUSTOM_PLACEHOLDER) && !is_hidden(setting) &&
           (setting->reset_source == PGC_S_DEFAULT || is_from_session(setting->reset_source));
}

/* Exactly, unlike SHOW. */
static char *value_of(struct config_generic *setting, bool after_reset)
{
#define VALUE(type) (after_reset ? ((struct type *) setting)->reset_val : *((struct type *) setting)->variable)
    switch (setting->vartype) {
    case PGC_BOOL:
        return pstrdup(VALUE(config_bool) ? "on" : "off");
    case PGC_INT:
        return psprintf("%d", VALUE(config_int));
    case PGC_REAL:
        return psprintf("%.17g", VALUE(config_real));
    case PGC_ENUM:
        return pstrdup(config_enum_lookup_by_value((struct config_enum *) setting, VALUE(config_enum)));
    default:
        return pstrdup(VALUE(config_string) ? VALUE(config_string) : "");
    }
}

static void remember_defaults(void)
{
    MemoryContext outer = MemoryContextSwitchTo(defaults_memory);

    MemoryContextReset(defaults_memory);
    defaults = NIL;
    for each_setting(setting) {
        if (can_move(setting) && setting->reset_source != PGC_S_DEFAULT) {
            Default *remembered = palloc(sizeof(Default));

            *remembered = (Default) {setting, setting->reset_source, value_of(setting, true)};
            defaults = lappend(defaults, remembered);
        }
    }
    defaults_loaded_at = PgReloadTime;
    MemoryContextSwitchTo(outer);
}

/* Called before the login's settings are applied. */
void settings_begin(void)
{
    MemoryContext outer = MemoryContextSwitchTo(TopMemoryContext);

    initStringInfo(&reported);
    MemoryContextSwitchTo(outer);
    defaults_memory = AllocSetContextCreate(TopMemoryContext, "tidemark defaults", ALLOCSET_SMALL_SIZES);
    remember_defaults();
}

void settings_note_change(void)
{
    may_have_changed = true;
}

bool settings_are_worn(void)
{
    return hidden_count > HIDDEN_MAX;
}

static void describe(StringInfo section, struct config_generic *setting, bool after_reset)
{
    /* Whether its author may set a custom setting is decided when a library comes to define it. */
    bool is_checked = !(setting->flags & GUC_CUSTOM_PLACEHOLDER);
    char *value = value_of(setting, after_reset);

    appendBinaryStringInfo(section, setting->name, strlen(setting->name) + 1);
    appendBinaryStringInfo(section, value, strlen(value) + 1);
    pq_sendbyte(section, after_reset ? setting->reset_source : setting->source);
    pq_sendbyte(section, is_checked ? PGC_SUSET : after_reset ? setting->reset_scontext : setting->scontext);
    pq_sendint32(section, is_checked ? BOOTSTRAP_SUPERUSERID : after_reset ? setting->reset_srole : setting->srole);
    pfree(value);
}

bool settings_report(StringInfo report)
{
    StringInfoData section;

    if (!may_have_changed && settings_count == GetNumConfigOptions())
        return true;
    initStringInfo(&section);
    for each_setting(setting) {
        if (can_move(setting)) {
            if (is_from_session(setting->reset_source) || is_invented(setting))
                describe(&section, setting, true);
            if (setting->source == PGC_S_SESSION)
                describe(&section, setting, false);
        } else if (is_from_session(setting->source) &&
                   (setting->context < PGC_SUSET || strcmp(setting->name, "seed") == 0)) {
            session_pin();
            return false;
        }
    }
    if (section.len > SECTION_BYTES_MAX)
        return false;
    if (section.len != reported.len || memcmp(section.data, reported.data, section.len) != 0) {
        add_section(report, SECTION_SETTINGS, section.data, section.len);
        resetStringInfo(&reported);
        appendBinaryStringInfo(&reported, section.data, section.len);
    }
    may_have_changed = false;
    settings_count = GetNumConfigOptions();
    return true;
}

static void set(const char *name, const char *value, GucSource source)
{
    set_config_option(name, value, PGC_SUSET, source, GUC_ACTION_SET, true, ERROR, false);
}

static void return_to_default(struct config_generic *setting)
{
    Default found = {setting, PGC_S_DEFAULT, NULL};
    ListCell *cell;

    if (strcmp(setting->name, "client_encoding") == 0)
        found = (Default) {setting, PGC_S_DYNAMIC_DEFAULT, unconstify(char *, GetDatabaseEncodingName())};
    foreach (cell, defaults) {
        if (((Default *) lfirst(cell))->setting == setting)
            found = *(Default *) lfirst(cell);
    }
    /* Or PostgreSQL would let the stronger source stand. */
    setting->source = setting->reset_source = PGC_S_DEFAULT;
    set(setting->name, found.value, found.source);
}

static void hide(struct config_generic *setting)
{
    char *hidden;

    if (asprintf(&hidden, "%s" HIDDEN, setting->name) < 0)
        elog(FATAL, "out of memory");
    free(unconstify(char *, setting->name));
    setting->name = hidden;
    hidden_count++;
}

static void reveal(const char *name)
{
    size_t length = strlen(name);

    for each_setting(setting) {
        if (!(setting->flags & GUC_CUSTOM_PLACEHOLDER) || pg_strncasecmp(setting->name, name, length) != 0)
            continue;
        if (setting->name[length] == HIDDEN[0]) {
            unconstify(char *, setting->name)[length] = '\0';
            hidden_count--;
        }
        if (setting->name[length] == '\0')
            return;
    }
}

static void remove_last_sessions(void)
{
    for each_setting(setting) {
        if (!can_move(setting))
            continue;
        if (is_from_session(setting->reset_source))
            return_to_default(setting);
        else if (setting->source == PGC_S_SESSION)
            set(setting->name, NULL, PGC_S_SESSION);
        if (is_invented(setting))
            hide(setting);
    }
    /* A reload passes over the settings that a login has overridden. */
    if (defaults_loaded_at != PgReloadTime) {
        ProcessConfigFile(PGC_SIGHUP);
        remember_defaults();
    }
}

static Described read_described(StringInfo section)
{
    Described setting;

    setting.name = pq_getmsgrawstring(section);
    setting.value = pq_getmsgrawstring(section);
    setting.source = pq_getmsgbyte(section);
    setting.context = pq_getmsgbyte(section);
    setting.role = pq_getmsgint(section, 4);
    setting.is_custom = strchr(setting.name, '.') != NULL;
    return setting;
}

static uint64 hash_custom_settings(StringInfoData section)
{
    uint64 hash = 0;

    while (section.cursor < section.len) {
        Described setting = read_described(&section);

        if (setting.is_custom)
            hash = hash_text(setting.value, hash_text(setting.name, hash));
    }
    return hash;
}

void settings_resume(StringInfo section)
{
    /* Applications read a session's tenant through a function marked IMMUTABLE, which puts it in plans. */
    if (hash_custom_settings(*section) != hash_custom_settings(reported))
        ResetPlanCache();
    need_transaction();
    remove_last_sessions();
    while (section->cursor < section->len) {
        Described setting = read_described(section);
        bool has_value = setting.source != PGC_S_DEFAULT;

        if (setting.is_custom)
            reveal(setting.name);
        /* A library that is loaded here may refuse a custom value, as it would on being loaded there. */
        set_config_option_ext(setting.name, setting.value, has_value ? setting.context : PGC_USERSET, setting.source,
                              setting.role, GUC_ACTION_SET, has_value, setting.is_custom ? DEBUG1 : ERROR, false);
    }
    resetStringInfo(&reported);
    appendBinaryStringInfo(&reported, section->data, section->len);
    may_have_changed = false;
    settings_count = GetNumConfigOptions();
}
