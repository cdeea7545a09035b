/*
 * PostgreSQL's table of settings, which is a sorted array in 15 and a hash table in 18.
 *
 * A custom setting such as app.user exists from its first use on, and cannot be freed. So it is hidden from
 * later sessions, under a name that no library reserves, and is given another when one is needed.
 */
#include "pooling.h"

#include "common/hashfn.h"
#include "utils/guc_tables.h"
#include "utils/memutils.h"

#define HIDDEN "\x01"

static int hidden_count;

/* The order in which 15 keeps its settings. */
static bool sorts_before(const char *a, const char *b)
{
    while (*a != '\0' && pg_ascii_tolower(*a) == pg_ascii_tolower(*b))
        a++, b++;
    return *b != '\0' && (*a == '\0' || (char) pg_ascii_tolower(*a) < (char) pg_ascii_tolower(*b));
}

static void set_name(struct config_generic *setting, char *name, GucContext context)
{
    const char *value = *((struct config_string *) setting)->variable;

    if (name == NULL)
        elog(FATAL, "out of memory");
    if (value != NULL && value[0] != '\0')
        elog(FATAL, "a custom setting still has the value of another session");
    setting->name = name;
    setting->context = context;
}

bool registry_is_hidden(const struct config_generic *setting)
{
    return setting->name[0] == HIDDEN[0];
}

int registry_hidden_count(void)
{
    return hidden_count;
}

#if IS_18

/* GUCHashEntry, which guc.c keeps to itself. */
typedef struct {
    const char *name;
    struct config_generic *setting;
} Entry;

/* These are out of the table. */
static List *hidden;

static struct config_generic **sorted;
static int sorted_count;
/* Of the addresses of those that were sorted. A library frees the custom settings that it defines. */
static uint64 sorted_sum;

static HTAB *table(void)
{
    static HTAB *found;

    for (MemoryContext it = TopMemoryContext->firstchild; found == NULL && it != NULL; it = it->nextchild)
        if (strcmp(it->name, "GUCMemoryContext") == 0)
            found = find_table_under(it, "GUC hash table");
    if (found == NULL)
        elog(FATAL, "this PostgreSQL keeps its settings where Tidemark cannot see them");
    return found;
}

static int by_name(const void *one, const void *other)
{
    const char *a = (*(struct config_generic *const *) one)->name, *b = (*(struct config_generic *const *) other)->name;

    return sorts_before(a, b) ? -1 : sorts_before(b, a);
}

static void sort_all(void)
{
    HASH_SEQ_STATUS scan;

    sorted = realloc(sorted, hash_get_num_entries(table()) * sizeof(*sorted));
    if (sorted == NULL)
        elog(FATAL, "out of memory");
    sorted_count = 0;
    hash_seq_init(&scan, table());
    for (Entry *entry; (entry = hash_seq_search(&scan)) != NULL;)
        sorted[sorted_count++] = entry->setting;
    qsort(sorted, sorted_count, sizeof(*sorted), by_name);
}

/* PostgreSQL's own function sorts them at each call, which takes longer than a session's move. */
struct config_generic **registry_list(int *count)
{
    HASH_SEQ_STATUS scan;
    uint64 sum = 0;

    hash_seq_init(&scan, table());
    for (Entry *entry; (entry = hash_seq_search(&scan)) != NULL;)
        sum += murmurhash64((uintptr_t) entry->setting);
    if (sum != sorted_sum)
        sort_all();
    sorted_sum = sum;
    *count = sorted_count;
    return sorted;
}

int registry_count(void)
{
    return hash_get_num_entries(table());
}

static void rename_setting(struct config_generic *setting, const char *name, GucContext context)
{
    char *old = unconstify(char *, setting->name);

    set_name(setting, guc_strdup(FATAL, name), context);
    guc_free(old);
    sorted_sum = 0;
}

void registry_hide(struct config_generic *setting)
{
    MemoryContext outer = MemoryContextSwitchTo(TopMemoryContext);

    hash_search(table(), &setting->name, HASH_REMOVE, NULL);
    rename_setting(setting, HIDDEN, PGC_INTERNAL);
    hidden = lappend(hidden, setting);
    hidden_count++;
    MemoryContextSwitchTo(outer);
}

/* Gives a hidden setting this name, unless there is one that has it. */
void registry_reveal(const char *name)
{
    struct config_generic *setting;

    if (hidden_count == 0 || hash_search(table(), &name, HASH_FIND, NULL) != NULL)
        return;
    setting = llast(hidden);
    hidden = list_delete_last(hidden);
    hidden_count--;
    rename_setting(setting, name, PGC_USERSET);
    ((Entry *) hash_search(table(), &setting->name, HASH_ENTER, NULL))->setting = setting;
}

/* Those with any other source are also in a list. */
void registry_forget_source(struct config_generic *setting)
{
    if (setting->source != PGC_S_DEFAULT)
        dlist_delete(&setting->nondef_link);
    setting->source = setting->reset_source = PGC_S_DEFAULT;
}

#else

struct config_generic **registry_list(int *count)
{
    *count = GetNumConfigOptions();
    return get_guc_variables();
}

int registry_count(void)
{
    return GetNumConfigOptions();
}

/* Where this name is or would be. Names that are not ASCII may come before the hidden ones. */
static int place_of(const char *name, int count)
{
    struct config_generic **all = get_guc_variables();
    int low = 0, high = count;

    while (low < high) {
        int middle = (low + high) / 2;

        if (sorts_before(all[middle]->name, name))
            low = middle + 1;
        else
            high = middle;
    }
    return low;
}

/* The place of a setting of this name, or -1. */
static int find(const char *name)
{
    int count = GetNumConfigOptions(), place = place_of(name, count);

    return place < count && !sorts_before(name, get_guc_variables()[place]->name) ? place : -1;
}

static void rename_setting(int from, const char *name, GucContext context)
{
    struct config_generic **all = get_guc_variables(), *setting = all[from];
    int others = GetNumConfigOptions() - 1, to;
    char *old = unconstify(char *, setting->name);

    set_name(setting, strdup(name), context);
    free(old);
    memmove(all + from, all + from + 1, (others - from) * sizeof(*all));
    to = place_of(name, others);
    memmove(all + to + 1, all + to, (others - to) * sizeof(*all));
    all[to] = setting;
}

void registry_hide(struct config_generic *setting)
{
    int place = find(setting->name);

    if (place < 0)
        elog(FATAL, "this PostgreSQL keeps its settings in an order that Tidemark does not know");
    rename_setting(place, HIDDEN, PGC_INTERNAL);
    hidden_count++;
}

/* Gives a hidden setting this name, unless there is one that has it. */
void registry_reveal(const char *name)
{
    if (hidden_count == 0 || find(name) >= 0)
        return;
    rename_setting(find(HIDDEN), name, PGC_USERSET);
    hidden_count--;
}

void registry_forget_source(struct config_generic *setting)
{
    setting->source = setting->reset_source = PGC_S_DEFAULT;
}

#endif
