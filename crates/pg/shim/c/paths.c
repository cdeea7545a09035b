/* Tells what kind of file a path in the data directory names. */
#include "replica.h"

#include <fnmatch.h>

#include "access/xlog_internal.h"
#include "common/relpath.h"

/* What PostgreSQL replaces whole, it writes under a longer name first. */
static const struct {
    const char *pattern;
    FileKind kind;
} OWN_FILES[] = {
    {"pg_xact/*", VITAL_FILE},
    {"pg_multixact/*/*", VITAL_FILE},
    {"pg_subtrans/*", VITAL_FILE},
    {"pg_serial/*", VITAL_FILE},
    {"pg_notify/*", VITAL_FILE},
    {"pg_twophase/*", VITAL_FILE},
    {"pg_snapshots/*", VITAL_FILE},
    {"base/pgsql_tmp/pgsql_tmp*", SCRATCH_FILE},
    {"base/*/t[0-9]*", SCRATCH_FILE},
    {"pg_stat_tmp/*", SCRATCH_FILE},
    {"base/*/*_fsm*", VITAL_FILE},
    {"base/*/pg_filenode.map*", VITAL_FILE},
    {"base/*/pg_internal.init*", VITAL_FILE},
    {"base/*/PG_VERSION", VITAL_FILE},
    {"global/*_fsm*", VITAL_FILE},
    {"global/pg_filenode.map*", VITAL_FILE},
    {"global/pg_internal.init*", VITAL_FILE},
    {"postgresql.conf", VITAL_FILE},
    {"postgresql.auto.conf*", VITAL_FILE},
    {LEFT_OUT_FILE, VITAL_FILE},
    {"pg_hba.conf", VITAL_FILE},
    {"pg_dynshmem/mmap.*", SHARED_MEMORY},
    {"pg_logical/*/*", VITAL_FILE},
    {"pg_replslot/*/xid*", SCRATCH_FILE},
};

/* What any role can make as large or as many as it likes, and only its statement needs. */
static const char *const RATIONED_FILES[] = {
    "base/pgsql_tmp/*", "base/*/t[0-9]*", "pg_notify/*", "pg_snapshots/*", "pg_dynshmem/*", "pg_replslot/*/xid*",
};

/* These two run for each segment after each invalidation, where the C library's took a sixth of the time. */
static bool skip_text(const char **path, const char *text)
{
    const char *rest = *path;

    while (*text != '\0')
        if (*rest++ != *text++)
            return false;
    *path = rest;
    return true;
}

static bool skip_number(const char **path, uint32 *number)
{
    const char *start = *path;

    for (*number = 0; **path >= '0' && **path <= '9'; ++*path)
        *number = *number * 10 + (**path - '0');
    return *path != start;
}

/* PostgreSQL names its configuration files by absolute paths, and all else by relative ones. */
const char *within_directory(const char *path)
{
    const char *rest = path;

    if (skip_text(&rest, "/proc/self/cwd/") ||
        (skip_text(&rest, "/proc/self/fd/" CppAsString2(DIRECTORY_FD) "/")))
        return rest;
    return path;
}

/* Temporary relations and free-space maps are not logged, and are no placeholders. */
bool is_placeholder(const char *path, PageKey *first_page)
{
    uint32 segment = 0;

    first_page->database = InvalidOid;
    if (!skip_text(&path, "global/") &&
        !(skip_text(&path, "base/") && skip_number(&path, &first_page->database) && skip_text(&path, "/")))
        return false;
    if (!skip_number(&path, &first_page->number))
        return false;
    first_page->fork = skip_text(&path, "_vm")     ? VISIBILITYMAP_FORKNUM
                       : skip_text(&path, "_init") ? INIT_FORKNUM
                                                   : MAIN_FORKNUM;
    if (skip_text(&path, ".") && !skip_number(&path, &segment))
        return false;
    first_page->block = segment * RELSEG_SIZE;
    return *path == '\0';
}

/* The first segment of one that this process makes for a relation, and not as a part of a database's copy. */
bool is_own_free_space_map(const char *path, Oid *database, Oid *number)
{
    return skip_text(&path, "base/") && skip_number(&path, database) &&
           (*database == MyDatabaseId || (replay_has_begun() && !replay_is_copying())) &&
           skip_text(&path, "/") && skip_number(&path, number) && strcmp(path, "_fsm") == 0;
}

bool is_log_segment(const char *path, XLogRecPtr *start)
{
    TimeLineID timeline;
    XLogSegNo segment;

    if (!skip_text(&path, XLOGDIR "/") || !IsXLogFileName(path))
        return false;
    XLogFromFileName(path, &timeline, &segment, DEFAULT_XLOG_SEG_SIZE);
    *start = segment * DEFAULT_XLOG_SEG_SIZE;
    return true;
}

/* For a path that is neither of those. */
FileKind kind_of_own_file(const char *path)
{
    path = within_directory(path);
    for (size_t i = 0; i < lengthof(OWN_FILES); i++)
        if (fnmatch(OWN_FILES[i].pattern, path, 0) == 0)
            return OWN_FILES[i].kind;
    return ORDINARY_FILE;
}

/* For a path that is no log segment. */
FileKind kind_of_file(const char *path)
{
    PageKey unused;

    return is_placeholder(path, &unused) ? PLACEHOLDER : kind_of_own_file(path);
}

bool is_rationed(const char *path)
{
    for (size_t i = 0; IsUnderPostmaster && i < lengthof(RATIONED_FILES); i++)
        if (fnmatch(RATIONED_FILES[i], path, 0) == 0)
            return true;
    return false;
}

bool is_unlogged(PageKey key)
{
    char path[MAXPGPATH];

    snprintf(path, sizeof(path), "base/%u/%u_init", key.database, key.number);
    return inventory_lists(path);
}
