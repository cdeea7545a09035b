/* Replaces the C library's calls that ask which files there are. The inventory answers for the disk. */
#include "replica.h"

#include <dirent.h>
#include <sys/stat.h>

#include "storage/bufmgr.h"
#include "tcop/pquery.h"

/* A listing from which no file may be missing. */
static DIR *strict_listing;
static char strict_path[MAXPGPATH];

static bool is_copying_database(void)
{
    return ActivePortal != NULL && ActivePortal->commandTag == CMDTAG_CREATE_DATABASE;
}

static bool is_database_directory(const char *path, Oid *database)
{
    char inside[MAXPGPATH];
    PageKey key;

    snprintf(inside, sizeof(inside), "%s/0", path);
    return is_placeholder(inside, &key) && (*database = key.database, true);
}

static void require_all_files(const char *directory)
{
    const int error = errno;

    if (inventory_check_directory(directory) < 0)
        end_incarnation("a file of its directory is missing");
    errno = error;
}

/* PostgreSQL would say that such a database does not exist, or pass over it as a template. */
static void doubt_missing_directory(const char *path)
{
    Oid database;

    if (is_database_directory(path, &database))
        require_all_files(path);
}

/* Each would fail every copy of this database. */
static void remove_strays(DIR *listing, const char *directory)
{
    for (struct dirent *file; (file = readdir(listing)) != NULL;) {
        char path[MAXPGPATH];

        snprintf(path, sizeof(path), "%s/%s", directory, file->d_name);
        if (is_in_inventory(kind_of_file(path)) && !inventory_lists(path))
            REAL(unlink)(path);
    }
    rewinddir(listing);
}

static int look_up(const char *path, struct stat *file, __typeof__(stat) *ask_disk)
{
    const FileKind kind = kind_of_file(path);
    int result;

    if (is_in_inventory(kind)) {
        result = make_if_listed(path) ?: insist(kind, inventory_stat(path, file));
        /* A directory of temporary files is named as they are. */
        return result < 0 && errno == ENOENT && kind == SCRATCH_FILE ? ask_disk(path, file) : result;
    }
    result = ask_disk(path, file);
    if (result < 0 || !S_ISDIR(file->st_mode))
        doubt_missing_directory(path);
    return result;
}

int stat(const char *path, struct stat *file)
{
    return look_up(path, file, REAL(stat));
}

int lstat(const char *path, struct stat *file)
{
    return look_up(path, file, REAL(lstat));
}

int access(const char *path, int mode)
{
    struct stat file;

    return stat(path, &file) ?: mode == F_OK ? 0 : REAL(access)(path, mode);
}

DIR *opendir(const char *path)
{
    Oid database;
    /* A start looks there only for temporary and unlogged files to remove, and the boot has left none. */
    const bool lists_relations = IsUnderPostmaster && (!AmStartupProcess() || replay_has_begun()) && is_database_directory(path, &database);
    const bool lists_template = lists_relations && is_copying_database();
    DIR *listing;

    if (lists_relations && make_all_listed(database) < 0)
        return NULL;
    /*
     * The pageservers copy the template as it is at the copy's record. This session may have pruned its own catalogs
     * since the checkpoint, and reads none from here to that record. Nobody else is in the template.
     */
    if (lists_template && database == MyDatabaseId)
        FlushDatabaseBuffers(database);
    listing = REAL(opendir)(path);
    if (listing == NULL)
        doubt_missing_directory(path);
    else if (lists_template)
        remove_strays(listing, path);
    /* A start reads the prepared transactions after the slots. */
    if (AmStartupProcess() && strcmp(path, "pg_twophase") == 0)
        slots_require_all();
    if (lists_template || strcmp(path, "pg_twophase") == 0 || (decoding_has_slot() && strcmp(path, "pg_logical/mappings") == 0)) {
        strict_listing = listing;
        strlcpy(strict_path, path, sizeof(strict_path));
    }
    return listing;
}

int closedir(DIR *listing)
{
    if (listing == strict_listing) {
        strict_listing = NULL;
        require_all_files(strict_path);
    }
    return REAL(closedir)(listing);
}
