/* The libraries that a backend has loaded. Nobody can see into one, so one that we do not know keeps its session. */
#include "pooling.h"

#include "fmgr.h"
#include "utils/guc_tables.h"

/* These keep nothing of a session beyond the reach of caches.c. Nor do the encodings' converters. */
static const char *const FORGETFUL[] = {
    "_int.so",       "auth_delay.so",    "auto_explain.so", "bloom.so",         "btree_gin.so",
    "btree_gist.so", "citext.so",        "cube.so",         "dict_snowball.so", "earthdistance.so",
    "hstore.so",     "fuzzystrmatch.so", "llvmjit.so",      "ltree.so",         "moddatetime.so",
    "pgcrypto.so",   "passwordcheck.so", "pg_prewarm.so",   "tablefunc.so",     "pg_stat_statements.so",
    "unaccent.so",   "uuid-ossp.so",
};

/* Forgetful too, but they bring settings, which any session would see. So every backend has them, a direct one too. */
static const char *const EVERYWHERE[] = {"pg_trgm.so", "plpgsql.so", "vector.so"};

/* Of the list of loaded libraries, when it was last looked at. */
static Size list_bytes = 1;
static int defined_count;

static int index_of(const char *file, const char *const *files, int count)
{
    while (count-- > 0 && strcmp(file, files[count]) != 0)
        ;
    return count;
}

static void note_library(const char *path)
{
    const char *file = last_dir_separator(path) ? last_dir_separator(path) + 1 : path;

    if (index_of(file, EVERYWHERE, lengthof(EVERYWHERE)) < 0 && index_of(file, FORGETFUL, lengthof(FORGETFUL)) < 0 &&
        strncmp(file, "utf8_and_", strlen("utf8_and_")) != 0 &&
        strcmp(path, "/proc/self/fd/" CppAsString2(LIBRARY_FD)) != 0) {
        session_pin();
        early_forgo();
    }
}

/* One that is missing or broken keeps nobody out. Whoever uses it is told what is wrong. */
static void try_to_load(const char *file)
{
    MemoryContext outer = CurrentMemoryContext;

    PG_TRY();
    {
        load_file(psprintf("$libdir/%s", file), false);
    }
    PG_CATCH();
    {
        MemoryContextSwitchTo(outer);
        FlushErrorState();
    }
    PG_END_TRY();
}

/* Called at every login. */
void libraries_load(void)
{
    for (size_t i = 0; i < lengthof(EVERYWHERE); i++)
        try_to_load(EVERYWHERE[i]);
}

/* Any other that brings settings after the login keeps its session. */
static void check_defined_settings(void)
{
    int count = 0;

    for each_setting(setting)
        count += !(setting->flags & GUC_CUSTOM_PLACEHOLDER);
    if (defined_count != 0 && defined_count != count)
        session_pin();
    defined_count = count;
}

void libraries_check(void)
{
    Size bytes = EstimateLibraryStateSpace();
    char *paths;

    if (bytes == list_bytes)
        return;
    settings_note_unknown_change();
    check_defined_settings();
    paths = palloc(bytes);
    SerializeLibraryState(bytes, paths);
    for (char *path = paths + list_bytes - 1; *path != '\0'; path += strlen(path) + 1)
        note_library(path);
    pfree(paths);
    list_bytes = bytes;
}
