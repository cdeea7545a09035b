#!/bin/bash
# Bug: W17
# State: mended
. "$(dirname "$0")/../lib.sh"
# W17. The primary's clock is 0.9 s ahead for one commit, and is then put right. Three more commits follow, each stamped
# before the time T. `read_at = T` leaves them out, and says nothing. Needs cc. CONTROL=1: no jump.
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
    long micros = now.tv_nsec / 1000 + (access("$DIR/ahead", F_OK) == 0 ? 900000 : 0);
    tv->tv_sec = now.tv_sec + micros / 1000000; tv->tv_usec = micros % 1000000;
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
q "$OLTP" -c "CREATE TABLE t (id int, at timestamptz DEFAULT clock_timestamp())" || exit 2
[ -n "${CONTROL:-}" ] || touch "$DIR/ahead"
T=$(q "$OLTP" -c "INSERT INTO t VALUES (0)" -c "\\! rm -f '$DIR/ahead'" \
    -c "INSERT INTO t VALUES (1)" -c "INSERT INTO t VALUES (2)" -c "INSERT INTO t VALUES (3)" -c "SELECT now()") || exit 2
[ -n "${CONTROL:-}" ] || [ "$(q "$OLTP" -c "SELECT at > '$T' FROM t WHERE id = 0")" = t ] || exit 2
sleep 2; q "$OLTP" -c "INSERT INTO t VALUES (-1)" || exit 2
ASK="SELECT count(*) FROM t WHERE id > 0"
echo "rows committed, and stamped, before $T: $(q "$OLTP" -c "$ASK AND at < '$T'")"
if got=$(q "$OLAP" -c "SET tidemark.read_at = '$T'" -c "$ASK" 2>&1); then [ "$got" = 3 ] || bad "read_at that time counts $got"
else echo "read_at refuses: $got"; fi
exit $FAILED
