#!/bin/bash
# Bug: B173
# State: open
# W17 rest. Promised: a time reads the commits up to it, and only one that came twice is refused (P32, P153).
# The primary's clock is a year ahead for one commit. Every later time is then refused, though the clock showed it once, until that commit leaves the retention.
# So a mistake cannot be undone by its time. The control comes before the jump. Needs cc.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
cat >"$DIR/clock.c" <<END
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
int gettimeofday(struct timeval *restrict tv, void *restrict tz) {
    struct timespec now; int saved = errno; clock_gettime(CLOCK_REALTIME, &now);
    tv->tv_sec = now.tv_sec + (access("$DIR/ahead", F_OK) == 0 ? 365 * 86400 : 0); tv->tv_usec = now.tv_nsec / 1000;
    errno = saved; return 0;
}
int execvp(const char *program, char *const arguments[]) {    /* Passes itself on to PostgreSQL, after the shim. */
    static char line[1024];
    for (char **entry = environ; *entry; entry++)
        if (!strncmp(*entry, "LD_PRELOAD=/proc", 16)) { snprintf(line, sizeof line, "%s:$DIR/clock.so", *entry); *entry = line; }
    return ((int (*)(const char *, char *const[]))dlsym(RTLD_NEXT, "execvp"))(program, arguments);
}
END
cc -shared -fPIC -o "$DIR/clock.so" "$DIR/clock.c" || exit 2
LD_PRELOAD=$DIR/clock.so up
before_mistake() { q "$OLTP" -c "INSERT INTO t VALUES (7)"; sleep 2; T=$(q "$OLTP" -c "SELECT now()"); sleep 2; q "$OLTP" -c "DELETE FROM t"
    ask "$OLAP" "SET tidemark.read_at = '$T'" "TABLE t"; }
q "$OLTP" -c "CREATE TABLE t (id int)" && [ "$(before_mistake)" = 7 ] || exit 2
touch "$DIR/ahead"; q "$OLTP" -c "CREATE TABLE ahead AS SELECT now()"; rm "$DIR/ahead"
[ "$(q "$OLTP" -c "SELECT now > now() FROM ahead")" = t ] && tm checkpoint >/dev/null 2>&1 || exit 2
got=$(before_mistake); [ "$got" = 7 ] || bad "expected 7, got $got"
exit $FAILED
