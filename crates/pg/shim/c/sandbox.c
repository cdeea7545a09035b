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
#include <sys/syscall.h>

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

void sandbox_enter(void)
{
    struct landlock_ruleset_attr handled = {.handled_access_fs = EVERY_ACCESS};
    int rules = syscall(SYS_landlock_create_ruleset, &handled, sizeof(handled), 0);
    char path[MAXPGPATH];

    is_shut_in = true;
    /* The kernel has no Landlock, which leaves files to confinement.c. */
    if (rules < 0)
        return;
    allow(rules, ".", EVERY_ACCESS & ~LANDLOCK_ACCESS_FS_EXECUTE);
    for (size_t index = 0; index < lengthof(READ_DIRECTORIES); index++)
        allow(rules, READ_DIRECTORIES[index], READING);
    for (size_t index = 0; index < lengthof(READ_FILES); index++)
        allow(rules, READ_FILES[index], LANDLOCK_ACCESS_FS_READ_FILE);
    allow(rules, pkglib_path, READING);
    get_lib_path(my_exec_path, path);
    allow(rules, path, READING);
    get_share_path(my_exec_path, path);
    allow(rules, path, READING);
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) < 0 || syscall(SYS_landlock_restrict_self, rules, 0) < 0)
        elog(FATAL, "cannot keep the row store from the machine's files: %m");
    close(rules);
}
