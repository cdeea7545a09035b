#!/bin/bash
# Bug: C880
# State: mended
# Promised: no fault crashes a process that it did not strike. What happens: a pageserver panics when the machine has no thread to give.
# A library refuses every new thread of one pageserver, while it is asked for changed blocks and has layers to upload. The control is the same work with threads.
. "$(dirname "$0")/../lib.sh"
cc -shared -fPIC -DFLAG="\"$DIR/no-threads\"" -o "$DIR/threads.so" -x c - <<'C' || exit 2
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <unistd.h>
__attribute__((constructor)) static void spare_the_children(void) { unsetenv("LD_PRELOAD"); }
int pthread_create(void *thread, void *how, void *work, void *with) {
    int flag = open(FLAG, O_WRONLY | O_APPEND);
    if (flag < 0) return ((int (*)(void *, void *, void *, void *)) dlsym(RTLD_NEXT, "pthread_create"))(thread, how, work, with);
    write(flag, "refused\n", 8), close(flag);
    return EAGAIN;
}
C
up --replicas 1 --memory-table 4MB
tm node stop pageserver-1 || exit 2
LD_PRELOAD=$DIR/threads.so "$BIN" pageserver --config "$DIR/c/config/pageserver-1.toml" >"$DIR/pageserver.log" 2>&1 & PAGESERVER=$!
also_stop() { kill -9 $PAGESERVER; }
# The query node has to catch up over several layers.
work() { tm node stop query-1 && q "$OLTP" -c "CREATE TABLE $1 AS SELECT n, repeat('x', 100) FROM generate_series(1, 100000) n" && tm node start query-1; }
is_served() { timeout 120 "$BIN" checkpoint --dir "$DIR/c" && [ "$(q "$OLAP" -c "SET tidemark.max_wait = '2min'" -c "SELECT count(*) FROM $1")" = 100000 ]; }
work control && is_served control || exit 2

# Idle threads end after 10 s.
touch "$DIR/no-threads"; sleep 12
work t & WORK=$!
for _ in {1..150}; do kill -0 $PAGESERVER 2>/dev/null && sleep 0.1; done
[ -s "$DIR/no-threads" ] || { echo "no thread was asked for"; exit 2; }
rm "$DIR/no-threads"
kill -0 $PAGESERVER || { bad "the pageserver has ended: $(grep -A1 panicked "$DIR/pageserver.log")"; exit 1; }
wait $WORK && is_served t || bad "it does not recover once there are threads again"
exit $FAILED
