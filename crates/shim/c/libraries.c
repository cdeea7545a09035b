/* The libraries that a backend has loaded. Nobody can see into one, so one that we do not know keeps its session. */
#include "pooling.h"

#include "fmgr.h"

/* These keep nothing of a session beyond the reach of caches.c. Nor do the encodings' converters. */
static const char *const FORGETFUL[] = {
    "_int.so",       "auth_delay.so",    "auto_explain.so", "bloom.so",         "btree_gin.so",
    "btree_gist.so", "citext.so",        "cube.so",         "dict_snowball.so", "earthdistance.so",
    "hstore.so",     "fuzzystrmatch.so", "llvmjit.so",      "ltree.so",         "moddatetime.so",
    "pgcrypto.so",   "passwordcheck.so", "pg_prewarm.so",   "tablefunc.so",     "pg_stat_statements.so",
    "unaccent.so",   "uuid-ossp.so",
};

/* Forgetful too, but a session that has used one may go on to ask for its settings. So they follow it. */
static const char *const FOLLOWING[] = {"pg_trgm.so", "plpgsql.so", "vector.so"};

/* A bit for each of those: whether it is loaded here, and whether the gateway knows that the session has it. */
static uint8 loaded, carried;

/* Of the list of loaded libraries, when it was last looked at. */
static Size list_bytes = 1;

static int index_of(const char *file, const char *const *files, int count)
{
    while (count-- > 0 && strcmp(file, files[count]) != 0)
        ;
    return count;
}

static void note_library(const char *path)
{
    const char *file = last_dir_separator(path) ? last_dir_separator(path) + 1 : path;
    int following = index_of(file, FOLLOWING, lengthof(FOLLOWING));

    if (following >= 0)
        loaded |= 1 << following;
    else if (index_of(file, FORGETFUL, lengthof(FORGETFUL)) < 0 && strncmp(file, "utf8_and_", strlen("utf8_and_")) != 0 &&
             strcmp(path, "/proc/self/fd/" CppAsString2(LIBRARY_FD)) != 0)
        session_pin();
}

void libraries_check(void)
{
    Size bytes = EstimateLibraryStateSpace();
    char *paths;

    if (bytes == list_bytes)
        return;
    settings_note_unknown_change();
    paths = palloc(bytes);
    SerializeLibraryState(bytes, paths);
    for (char *path = paths + list_bytes - 1; *path != '\0'; path += strlen(path) + 1)
        note_library(path);
    pfree(paths);
    list_bytes = bytes;
}

void libraries_report(StringInfo report)
{
    if (carried != loaded)
        add_section(report, SECTION_LIBRARIES, &loaded, sizeof(loaded));
    carried = loaded;
}

void libraries_resume(StringInfo section)
{
    carried = section->len > 0 ? pq_getmsgbyte(section) : 0;
    for (size_t i = 0; i < lengthof(FOLLOWING); i++) {
        if (carried & ~loaded & (1 << i)) {
            need_transaction();
            load_file(psprintf("$libdir/%s", FOLLOWING[i]), false);
            libraries_check();
        }
    }
}
