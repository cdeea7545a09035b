/* A session's settings: those from its role, its database and its startup packet, and those it has SET. */
#include "pooling.h"

#include "catalog/pg_authid.h"
#include "common/hashfn.h"
#include "mb/pg_wchar.h"
#include "utils/guc_tables.h"
#include "utils/memutils.h"
#include "utils/timestamp.h"

/* A backend that has hidden more custom settings is replaced. */
#define HIDDEN_MAX 1000

#define SECTION_BYTES_MAX (64 << 10)

/* PostgreSQL compiles, plans and caches the same whatever these are. Every other setting counts. */
static const char *const HARMLESS[] = {
    "application_name",      "default_transaction_deferrable",      "default_transaction_isolation",
    "lock_timeout",          "default_transaction_read_only",       "idle_session_timeout",
    "statement_timeout",     "idle_in_transaction_session_timeout", "synchronous_commit",
    "transaction_isolation", "transaction_deferrable",              "transaction_read_only",
    "transaction_timeout",
};

/* What a setting is when no session has a say. */
typedef struct {
    /* Loading a library frees the placeholders of its settings, so only the name lasts. */
    const char *name;
    GucSource source;
    char *value;
} Default;

/* An entry of the section. */
typedef struct {
    const char *name, *value;
    GucSource source;
    GucContext context;
    /* Its author. For "role" it is the role that is meant, whose name may change. */
    Oid role;
    bool is_custom;
} Described;

static MemoryContext defaults_memory;
static List *defaults;
static TimestampTz defaults_loaded_at;

static bool may_have_changed = true, is_resuming;
static int settings_count;

/* The entries of the section as the gateway has it. */
static StringInfoData reported;

static bool is_from_session(GucSource source)
{
    return source >= PGC_S_GLOBAL && source != PGC_S_OVERRIDE;
}

static bool is_role(const char *name)
{
    return strcmp(name, "role") == 0;
}

/* The others describe one transaction, or keep the session where it is. */
static bool can_move(const struct config_generic *setting)
{
    return setting->context >= PGC_SUSET && (!(setting->flags & GUC_NO_RESET_ALL) || is_role(setting->name));
}

static bool is_harmless(const char *name)
{
    for (size_t i = 0; i < lengthof(HARMLESS); i++) {
        if (strcmp(name, HARMLESS[i]) == 0)
            return true;
    }
    return false;
}

static bool is_in_no_cache(int flags)
{
    return (flags & GUC_CUSTOM_PLACEHOLDER) && !caches_may_hold_custom_values();
}

/* Whether it exists only because the session has named it. */
static bool is_invented(const struct config_generic *setting)
{
    return (setting->flags & GUC_CUSTOM_PLACEHOLDER) && !registry_is_hidden(setting) &&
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

            *remembered = (Default) {pstrdup(setting->name), setting->reset_source, value_of(setting, true)};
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

void settings_note_assignment(const struct config_generic *setting, bool is_change)
{
    if (is_resuming)
        return;
    may_have_changed |= can_move(setting);
    if (is_change && !is_harmless(setting->name) && !is_in_no_cache(setting->flags))
        caches_note_other_settings();
    if (strcmp(setting->name, "seed") == 0)
        session_pin();
}

/* A setting may have been made and changed before it could be watched. */
void settings_note_unknown_change(void)
{
    if (is_resuming)
        return;
    may_have_changed = true;
    caches_note_other_settings();
}

void settings_check_for_new(void)
{
    if (settings_count == registry_count())
        return;
    settings_count = registry_count();
    settings_note_unknown_change();
    changes_watch();
}

bool settings_are_worn(void)
{
    return registry_hidden_count() > HIDDEN_MAX;
}

/* Found before anything is copied, since a value may take a gigabyte. */
static bool is_too_long(const struct config_generic *setting)
{
    const struct config_string *text = (const struct config_string *) setting;

    return setting->vartype == PGC_STRING &&
           (strlen(setting->name) > SECTION_BYTES_MAX ||
            (*text->variable != NULL && strlen(*text->variable) > SECTION_BYTES_MAX) ||
            (text->reset_val != NULL && strlen(text->reset_val) > SECTION_BYTES_MAX));
}

static void describe(StringInfo section, struct config_generic *setting, bool after_reset)
{
    /* Whether its author may set a custom setting is decided when a library comes to define it. */
    bool is_checked = !(setting->flags & GUC_CUSTOM_PLACEHOLDER);
    Oid role = is_checked ? BOOTSTRAP_SUPERUSERID : after_reset ? setting->reset_srole : setting->srole;
    char *value = value_of(setting, after_reset);

    /* What its check hook has found begins with the role's oid. */
    if (is_role(setting->name))
        role = *(Oid *) (after_reset ? ((struct config_string *) setting)->reset_extra : setting->extra);
    appendBinaryStringInfo(section, setting->name, strlen(setting->name) + 1);
    appendBinaryStringInfo(section, value, strlen(value) + 1);
    pq_sendbyte(section, after_reset ? setting->reset_source : setting->source);
    pq_sendbyte(section, is_checked ? PGC_SUSET : after_reset ? setting->reset_scontext : setting->scontext);
    pq_sendint32(section, role);
    pfree(value);
}

static Described read_described(StringInfo entries)
{
    Described setting;

    setting.name = pq_getmsgrawstring(entries);
    setting.value = pq_getmsgrawstring(entries);
    setting.source = pq_getmsgbyte(entries);
    setting.context = pq_getmsgbyte(entries);
    setting.role = pq_getmsgint(entries, 4);
    setting.is_custom = strchr(setting.name, '.') != NULL;
    return setting;
}

/* The names and values that caches may depend on: any backend's, or this one's while they are in force. */
static StringInfoData those_that_count(StringInfoData entries, bool is_for_this_backend)
{
    StringInfoData counted;

    initStringInfo(&counted);
    while (entries.cursor < entries.len) {
        Described setting = read_described(&entries);

        if (is_harmless(setting.name))
            continue;
        if (is_for_this_backend && setting.is_custom && is_in_no_cache(GetConfigOptionFlags(setting.name, true)))
            continue;
        appendBinaryStringInfo(&counted, setting.name, strlen(setting.name) + 1);
        appendBinaryStringInfo(&counted, setting.value, strlen(setting.value) + 1);
        if (is_role(setting.name))
            pq_sendint32(&counted, setting.role);
    }
    return counted;
}

static bool are_equal(StringInfoData a, StringInfoData b)
{
    return a.len == b.len && memcmp(a.data, b.data, a.len) == 0;
}

static void report_entries(StringInfo report, StringInfoData entries)
{
    StringInfoData counted = those_that_count(entries, false);
    uint64 likeness = hash_bytes_extended((unsigned char *) counted.data, counted.len, 0);

    add_section(report, SECTION_SETTINGS, entries.data, entries.len);
    add_section(report, SECTION_LIKENESS, &likeness, sizeof(likeness));
    resetStringInfo(&reported);
    appendBinaryStringInfo(&reported, entries.data, entries.len);
}

bool settings_report(StringInfo report)
{
    StringInfoData section;

    settings_check_for_new();
    if (!may_have_changed)
        return true;
    changes_watch();
    initStringInfo(&section);
    for each_setting(setting) {
        if (can_move(setting)) {
            if (section.len > SECTION_BYTES_MAX || is_too_long(setting))
                return false;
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
    if (!are_equal(section, reported))
        report_entries(report, section);
    may_have_changed = false;
    return true;
}

static void set(const char *name, const char *value, GucSource source)
{
    set_config_option(name, value, PGC_SUSET, source, GUC_ACTION_SET, true, ERROR, false);
}

static void return_to_default(struct config_generic *setting)
{
    Default found = {setting->name, PGC_S_DEFAULT, NULL};
    ListCell *cell;

    if (strcmp(setting->name, "client_encoding") == 0)
        found = (Default) {setting->name, PGC_S_DYNAMIC_DEFAULT, unconstify(char *, GetDatabaseEncodingName())};
    foreach (cell, defaults) {
        if (pg_strcasecmp(((Default *) lfirst(cell))->name, setting->name) == 0)
            found = *(Default *) lfirst(cell);
    }
    /* Or PostgreSQL would let the stronger source stand. */
    registry_forget_source(setting);
    /* A library may refuse what was configured for it, as it would on being loaded. */
    if (set_config_option(setting->name, found.value, PGC_SUSET, found.source, GUC_ACTION_SET, true, DEBUG1, false) == 0)
        set(setting->name, NULL, PGC_S_DEFAULT);
}

static void remove_last_sessions(void)
{
    List *used = NIL;
    ListCell *cell;

    for each_setting(setting) {
        if (can_move(setting) &&
            (is_from_session(setting->reset_source) || setting->source == PGC_S_SESSION || is_invented(setting)))
            used = lappend(used, setting);
    }
    foreach (cell, used) {
        struct config_generic *setting = lfirst(cell);

        if (is_from_session(setting->reset_source))
            return_to_default(setting);
        else if (setting->source == PGC_S_SESSION)
            set(setting->name, NULL, PGC_S_SESSION);
        if (is_invented(setting))
            registry_hide(setting);
    }
    /* A reload passes over the settings that a login has overridden. */
    if (defaults_loaded_at != PgReloadTime) {
        ProcessConfigFile(PGC_SIGHUP);
        remember_defaults();
    }
}

static void apply(Described setting)
{
    bool has_value = setting.source != PGC_S_DEFAULT;
    Oid user;
    int security;

    GetUserIdAndSecContext(&user, &security);
    if (setting.is_custom) {
        registry_reveal(setting.name);
    } else if (!is_role(setting.name)) {
        /* What it names was open to the session then, perhaps under another role. */
        SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, security);
    } else {
        if (OidIsValid(setting.role))
            setting.value = GetUserNameFromId(setting.role, false);
        setting.role = BOOTSTRAP_SUPERUSERID;
    }
    /* A library that is loaded here may refuse a custom value, as it would on being loaded there. */
    set_config_option_ext(setting.name, setting.value, has_value ? setting.context : PGC_USERSET, setting.source,
                          setting.role, GUC_ACTION_SET, has_value, setting.is_custom ? DEBUG1 : ERROR, false);
    if (!is_role(setting.name))
        SetUserIdAndSecContext(user, security);
}

/* Returns whether the caches that suited the last session suit this one. */
bool settings_resume(StringInfo section)
{
    StringInfoData last;

    is_resuming = true;
    need_transaction();
    last = those_that_count(reported, true);
    remove_last_sessions();
    while (section->cursor < section->len)
        apply(read_described(section));
    resetStringInfo(&reported);
    appendBinaryStringInfo(&reported, section->data, section->len);
    changes_watch();
    may_have_changed = is_resuming = false;
    settings_count = registry_count();
    return are_equal(those_that_count(reported, true), last);
}
