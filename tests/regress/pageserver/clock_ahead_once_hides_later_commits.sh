#!/bin/bash
# Bug: W17
# State: mended
. "$(dirname "$0")/../lib.sh"
# promises.md: "A time reads the last instant before the next commit"; README: "PostgreSQL's answer or a clear error".
# The primary's clock is an hour ahead for one commit, and is then put right. 100 more commits follow, each stamped
# before the time T. `read_at = T` and `restore --to T` leave out all 100, and say nothing. Needs cc. CONTROL=1: no jump.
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
    tv->tv_sec = now.tv_sec + (access("$DIR/ahead", F_OK) == 0 ? 3600 : 0); tv->tv_usec = now.tv_nsec / 1000;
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
q "$OLTP" -c "INSERT INTO t VALUES (0)"; rm -f "$DIR/ahead"
[ -n "${CONTROL:-}" ] || [ "$(q "$OLTP" -c "SELECT at > now() FROM t")" = t ] || exit 2
seq 100 | sed 's/.*/INSERT INTO t VALUES (&);/' | q "$OLTP"
sleep 1; T=$(q "$OLTP" -c "SELECT now()"); sleep 1
q "$OLTP" -c "INSERT INTO t VALUES (-1)" && tm checkpoint >/dev/null 2>&1 || exit 2
ASK="SELECT count(*) FROM t WHERE id > 0"
echo "rows committed, and stamped, before $T: $(q "$OLTP" -c "$ASK AND at < '$T'")"
if got=$(q "$OLAP" -c "SET tidemark.read_at = '$T'" -c "$ASK" 2>&1); then [ "$got" = 100 ] || bad "read_at that time counts $got"
else echo "read_at refuses: $got"; fi
tm down >/dev/null 2>&1
if tm restore --to "$T" --into "$DIR/new" --port $((${PORT:-7400} + 50)) >/dev/null; then
    url=$("$BIN" up --detach --dir "$DIR/new" 2>/dev/null) || exit 2
    got=$(q "$url" -c "$ASK"); "$BIN" down --now --dir "$DIR/new" 2>/dev/null
    [ "$got" = 100 ] || bad "restore --to that time succeeds, and has $got"
fi
exit $FAILED
