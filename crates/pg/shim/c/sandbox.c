/*
 * Keeps a backend of a query node's PostgreSQL from the machine's files and from the network.
 *
 * What a compiled function does cannot be told from how it is declared. So the backend can open no new socket, and the
 * kernel lets it open only the server's own directory, and read what is installed.
 */
#include "shim.h"

#include <fcntl.h>
#include <linux/landlock.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "catalog/pg_language.h"
#include "catalog/pg_proc.h"
#include "common/string.h"
#include "fmgr.h"
#include "nodes/value.h"
#include "storage/fd.h"
#include "utils/builtins.h"
#include "utils/rel.h"

/* All that Landlock's first version knows. */
#define EVERY_ACCESS (2 * LANDLOCK_ACCESS_FS_MAKE_SYM - 1)
#define READING (LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_READ_DIR)

/* Libraries, locales, time zones and dictionaries, and what the shim knows of memory. */
static const char *const READ_DIRECTORIES[] = {
    "/lib", "/lib64", "/usr/lib", "/usr/lib64", "/usr/local/lib", "/usr/local/share", "/usr/share", "/var/cache/postgresql",
    "/sys/fs/cgroup",
};
static const char *const READ_FILES[] = {
    "/dev/urandom", "/etc/ld.so.cache", "/etc/localtime", "/etc/ssl/openssl.cnf", "/proc/meminfo", "/proc/self/statm",
};

static bool is_shut_in;

int socket(int domain, int type, int protocol)
{
    if (!is_shut_in)
        return REAL(socket)(domain, type, protocol);
    errno = EACCES;
    return -1;
}

static void allow(int rules, const char *path, uint64 access)
{
    struct landlock_path_beneath_attr rule = {access, syscall(SYS_openat, AT_FDCWD, path, O_PATH | O_CLOEXEC)};

    if (rule.parent_fd < 0)
        return;
    if (syscall(SYS_landlock_add_rule, rules, LANDLOCK_RULE_PATH_BENEATH, &rule, 0) < 0)
        elog(FATAL, "cannot leave %s open to the row store: %m", path);
    close(rule.parent_fd);
}

static List *with_directory(List *directories, char *path)
{
    return is_absolute_path(path) ? list_append_unique(directories, makeString(path)) : directories;
}

/* Where else PostgreSQL would look for this database's compiled functions. Nothing can be allowed once one is called. */
static List *library_directories(void)
{
    Relation functions = table_open(ProcedureRelationId, AccessShareLock);
    SysScanDesc scan = systable_beginscan(functions, InvalidOid, false, NULL, 0, NULL);
    List *directories = NIL;
    char *search_path = pstrdup(Dynamic_library_path), *path;

    while ((path = strsep(&search_path, ":")) != NULL)
        directories = with_directory(directories, path);
    for (HeapTuple row; (row = systable_getnext(scan)) != NULL;) {
        bool is_null = ((Form_pg_proc) GETSTRUCT(row))->prolang != ClanguageId;
        Datum file = is_null ? 0 : heap_getattr(row, Anum_pg_proc_probin, RelationGetDescr(functions), &is_null);

        if (is_null)
            continue;
        path = TextDatumGetCString(file);
        get_parent_directory(path);
        directories = with_directory(directories, path);
    }
    systable_endscan(scan);
    table_close(functions, AccessShareLock);
    return directories;
}

/* One may need those beside it. The directory's other files stay shut. */
static void allow_libraries_in(int rules, const char *directory)
{
    DIR *listing = AllocateDir(directory);

    for (struct dirent *entry; listing != NULL && (entry = ReadDirExtended(listing, directory, DEBUG1)) != NULL;) {
        const char *path = psprintf("%s/%s", directory, entry->d_name);
        struct stat file;

        if ((pg_str_endswith(path, ".so") || strstr(entry->d_name, ".so.")) && stat(path, &file) == 0 && S_ISREG(file.st_mode))
            allow(rules, path, LANDLOCK_ACCESS_FS_READ_FILE);
    }
    FreeDir(listing);
}

bool sandbox_keeps_from_files(void)
{
    return syscall(SYS_landlock_create_ruleset, NULL, 0, LANDLOCK_CREATE_RULESET_VERSION) > 0;
}

void sandbox_enter(void)
{
    struct landlock_ruleset_attr handled = {.handled_access_fs = EVERY_ACCESS};
    int rules = syscall(SYS_landlock_create_ruleset, &handled, sizeof(handled), 0);
    char path[MAXPGPATH];
    ListCell *cell;

    is_shut_in = true;
    /* That leaves files to confinement.c. */
    if (!sandbox_keeps_from_files())
        return;
    if (rules < 0)
        elog(FATAL, "cannot keep the row store from the machine's files: %m");
    allow(rules, ".", EVERY_ACCESS & ~LANDLOCK_ACCESS_FS_EXECUTE);
    for (size_t index = 0; index < lengthof(READ_DIRECTORIES); index++)
        allow(rules, READ_DIRECTORIES[index], READING);
    for (size_t index = 0; index < lengthof(READ_FILES); index++)
        allow(rules, READ_FILES[index], LANDLOCK_ACCESS_FS_READ_FILE);
    for (char *rest = pstrdup(getenv("LOCPATH") ?: ""), *locales; (locales = strsep(&rest, ":")) != NULL;)
        allow(rules, locales, READING);
    allow(rules, pkglib_path, READING);
    get_lib_path(my_exec_path, path);
    allow(rules, path, READING);
    get_share_path(my_exec_path, path);
    allow(rules, path, READING);
    foreach (cell, library_directories())
        allow_libraries_in(rules, strVal(lfirst(cell)));
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) < 0 || syscall(SYS_landlock_restrict_self, rules, 0) < 0)
        elog(FATAL, "cannot keep the row store from the machine's files: %m");
    close(rules);
}
