/*
 * Notices every change of a setting, by whatever route.
 *
 * SET, SET LOCAL, set_config, a function's SET clause, a rollback, a reload and a library's own call
 * all end in the setting's assign hook, so each setting is given one.
 */
#include "pooling.h"

#include "utils/guc_tables.h"

/* PostgreSQL leaves this bit of a setting's status alone. */
#define IS_WATCHED 0x4000

/* A hook is not told which setting it is called for, so each setting needs a function of its own. */
#define SLOTS 128
#define EIGHT(X, T, V, n) X(T, V, n##0) X(T, V, n##1) X(T, V, n##2) X(T, V, n##3) \
                          X(T, V, n##4) X(T, V, n##5) X(T, V, n##6) X(T, V, n##7)
#define SIXTY_FOUR(X, T, V, n) EIGHT(X, T, V, n##0) EIGHT(X, T, V, n##1) EIGHT(X, T, V, n##2) EIGHT(X, T, V, n##3) \
                               EIGHT(X, T, V, n##4) EIGHT(X, T, V, n##5) EIGHT(X, T, V, n##6) EIGHT(X, T, V, n##7)
#define EACH_SLOT(X, T, V) SIXTY_FOUR(X, T, V, 00) SIXTY_FOUR(X, T, V, 01)

#define SLOT_HOOK(T, V, slot) static void on_##T##_##slot(V value, void *extra) { on_##T(slot, value, extra); }
#define SLOT_NAME(T, V, slot) on_##T##_##slot,

/* Defines watch_T for the settings that are a struct T, and have values of the type V. */
#define WATCHER(T, V, are_equal) \
    static struct { struct T *setting; void (*own_hook)(V, void *); } T##_slots[SLOTS]; \
    static pg_noinline void on_##T(int slot, V value, void *extra) \
    { \
        struct T *setting = T##_slots[slot].setting; \
        settings_note_assignment(&setting->gen, !are_equal(value, *setting->variable)); \
        if (T##_slots[slot].own_hook != NULL) \
            T##_slots[slot].own_hook(value, extra); \
    } \
    EACH_SLOT(SLOT_HOOK, T, V) \
    static bool watch_##T(struct T *setting) \
    { \
        static void (*const hooks[SLOTS])(V, void *) = {EACH_SLOT(SLOT_NAME, T, V)}; \
        static int used; \
        if (used == SLOTS) \
            return false; \
        T##_slots[used].setting = setting; \
        T##_slots[used].own_hook = setting->assign_hook; \
        setting->assign_hook = hooks[used++]; \
        return true; \
    }

#define ARE_EQUAL(a, b) ((a) == (b))
#define ARE_EQUAL_TEXTS(a, b) ((a) != NULL && (b) != NULL ? strcmp(a, b) == 0 : (a) == (b))

WATCHER(config_bool, bool, ARE_EQUAL)
WATCHER(config_int, int, ARE_EQUAL)
WATCHER(config_real, double, ARE_EQUAL)
WATCHER(config_enum, int, ARE_EQUAL)
WATCHER(config_string, const char *, ARE_EQUAL_TEXTS)

static void on_custom_setting(const char *value pg_attribute_unused(), void *extra pg_attribute_unused())
{
    settings_note_unknown_change();
}

static bool watch(struct config_generic *setting)
{
    switch (setting->vartype) {
    case PGC_BOOL:
        return watch_config_bool((struct config_bool *) setting);
    case PGC_INT:
        return watch_config_int((struct config_int *) setting);
    case PGC_REAL:
        return watch_config_real((struct config_real *) setting);
    case PGC_ENUM:
        return watch_config_enum((struct config_enum *) setting);
    default:
        if (watch_config_string((struct config_string *) setting))
            return true;
        /* There can be any number of custom settings, but none has a hook of its own to call. */
        if (((struct config_string *) setting)->assign_hook != NULL)
            return false;
        ((struct config_string *) setting)->assign_hook = on_custom_setting;
        return true;
    }
}

/* Watches the settings that are new. Those that no session can change need no hook. */
void changes_watch(void)
{
    for each_setting(setting) {
        if (setting->context < PGC_SUSET || (setting->status & IS_WATCHED))
            continue;
        setting->status |= IS_WATCHED;
        if (!watch(setting))
            session_pin();
    }
}
