#!/bin/bash
# Bug: W31
# State: mended
. "$(dirname "$0")/../lib.sh"
# Cases: CASE=direct, CASE=gateway
# promises.md: "A primary never answers a stale read, with or without the gateway", and "pausing ... a node may cost time, never a right answer".
# The leader's machine is paused as a hypervisor does it: its processes and all its clocks stand still. The other primary takes over and
# commits. Reads that are sent after that commit was acknowledged get the old value when the machine goes on. Right: an error, or the new value.
# CASE=gateway pauses a gateway with it, as on one machine, and reads through that. CONTROL=1 lets the clocks run during the pause.
up --query-nodes 0
cat >"$DIR/still.c" <<'C'
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
#define NEXT(name) ({ static __typeof__(name) *next; next ? next : (next = dlsym(RTLD_NEXT, #name)); })
static const int64_t none; static const volatile int64_t *missed = &none;   /* nanoseconds */
static int (*next_execvp)(const char *, char *const[]);
__attribute__((constructor)) static void attach(void) {
    next_execvp = NEXT(execvp);
    int file = open(WHERE "/missed", O_RDONLY | O_CLOEXEC);
    void *mapped = mmap(NULL, 8, PROT_READ, MAP_SHARED, file, 0);
    if (mapped == MAP_FAILED) abort();
    missed = mapped; close(file);
}
int execvp(const char *program, char *const arguments[]) {   /* A node gives its children a clean environment. */
    size_t count = 0, length = 0; while (environ[count]) count++;
    char *environment[count + 2], preload[8192], **before = environ; const char *others = getenv("LD_PRELOAD");
    snprintf(preload, sizeof preload, "LD_PRELOAD=%s " WHERE "/still.so", others ? others : "");
    for (size_t i = 0; i < count; i++) if (strncmp(environ[i], "LD_PRELOAD=", 11)) environment[length++] = environ[i];
    environment[length++] = preload; environment[length] = NULL;
    environ = environment; next_execvp(program, arguments); environ = before; return -1;
}
static struct timespec moved(struct timespec t, int64_t by) {
    int64_t ns = t.tv_sec * 1000000000LL + t.tv_nsec + by; return (struct timespec){ns / 1000000000, ns % 1000000000};
}
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = NEXT(clock_gettime)(clock, now);
    if (result == 0 && clock >= 0 && clock != CLOCK_PROCESS_CPUTIME_ID && clock != CLOCK_THREAD_CPUTIME_ID) *now = moved(*now, -*missed);
    return result;
}
int gettimeofday(struct timeval *restrict now, void *restrict zone) {
    struct timespec t; clock_gettime(CLOCK_REALTIME, &t); *now = (struct timeval){t.tv_sec, t.tv_nsec / 1000}; return 0;
}
time_t time(time_t *copy) { struct timespec t; clock_gettime(CLOCK_REALTIME, &t); return copy ? *copy = t.tv_sec : t.tv_sec; }
long syscall(long number, ...) {   /* The kernel takes these deadlines by its own clock. */
    long a[6]; va_list list; va_start(list, number); for (int i = 0; i < 6; i++) a[i] = va_arg(list, long); va_end(list);
    struct timespec deadline;
    if (number == SYS_futex && (a[1] & FUTEX_CMD_MASK & 0xFF) == FUTEX_WAIT_BITSET && a[3] && ((struct timespec *) a[3])->tv_sec < 1L << 32)
        deadline = moved(*(struct timespec *) a[3], *missed), a[3] = (long) &deadline;
    return NEXT(syscall)(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
C
head -c 8 /dev/zero >"$DIR/missed"; cc -O1 -shared -fPIC -DWHERE="\"$DIR\"" "$DIR/still.c" -o "$DIR/still.so" && chmod a+rX "$DIR"/{missed,still.so} || exit 2
leader() { st "''.join(k for k, x in n.items() if x['state'] == 'leading')"; }
MACHINE="primary-1"; [ "${CASE:=direct}" = gateway ] && MACHINE="primary-1 gateway-1"
for name in $MACHINE; do tm node stop $name >/dev/null 2>&1
    ( LD_PRELOAD="$DIR/still.so" "$BIN" "${name%-*}" --config "$DIR/c/config/$name.toml" >>"$DIR/c/logs/$name.log" 2>&1 & ); done; sleep 3
for try in $(seq 20); do [ "$(leader)" = primary-1 ] && break; timeout 20 "$BIN" handover --dir "$DIR/c" >/dev/null 2>&1; sleep 1; done
sleep 2; [ "$(leader)" = primary-1 ] && q "$OLTP" -c "CREATE TABLE t AS SELECT 'old' AS v" || exit 2
ROOTS=$(for name in $MACHINE; do st "' '.join(map(str, n['$name']['pids']))"; done)
OLD=$(st "n['primary-1']['url']"); [ $CASE = gateway ] && OLD=$OLTP
DIR=$DIR ROOTS=$ROOTS OLD=$OLD NEW=$(st "n['primary-2']['url']") timeout 100 "$PY" - <<'PY'
import contextlib, glob, os, select, signal, struct, sys, time, psycopg
env = os.environ
readers = [psycopg.connect(env['OLD'], autocommit=True, prepare_threshold=None) for _ in range(8)]
for c in readers: assert c.execute("SELECT v FROM t").fetchone() == ('old',)
def read(path):  # A thread or a passing backend may have ended.
    try: return open(path).read()
    except (FileNotFoundError, ProcessLookupError): return ""
def family(pid):
    children = [int(c) for path in glob.glob(f"/proc/{pid}/task/*/children") for c in read(path).split()]
    return {pid}.union(*map(family, children))
machine = sorted(set().union(*(family(int(p)) for p in env['ROOTS'].split())))   # The supervisor goes on first.
maps = [it for p in machine if (it := read(f"/proc/{p}/maps"))]
assert maps and all('still.so' in it for it in maps), "a process lacks the library"
for p in machine:
    with contextlib.suppress(ProcessLookupError): os.kill(p, signal.SIGSTOP)
paused = time.monotonic_ns()
try:
    while True:
        try: psycopg.connect(env['NEW'], autocommit=True, connect_timeout=5).execute("UPDATE t SET v = 'new'"); break
        except psycopg.Error:
            if time.monotonic_ns() - paused > 60e9: raise
            time.sleep(0.2)
    print(f"primary-2 has acknowledged v = 'new', {(time.monotonic_ns() - paused) / 1e9:.1f} s into the pause")
    time.sleep(2)
    for c in readers: c.pgconn.send_query(b"SELECT v FROM t"); c.pgconn.flush()
    if not env.get('CONTROL'):
        with open(env['DIR'] + "/missed", "r+b") as file: file.write(struct.pack("q", time.monotonic_ns() - paused))
finally:
    for p in machine:
        try: os.kill(p, signal.SIGCONT)
        except ProcessLookupError: pass
def outcome(c):
    try:
        while c.pgconn.is_busy(): select.select([c.pgconn.socket], [], []); c.pgconn.consume_input()
    except psycopg.OperationalError: return "error"
    result = c.pgconn.get_result()
    return result.get_value(0, 0).decode() if result.ntuples else "error"
answers = [outcome(c) for c in readers]
print("reads that were sent 2 s after that:", *answers, flush=True)
os._exit(3 if 'old' in answers else 0)
PY
case $? in 0) ;; 3) bad "$CASE: the deposed primary answered with a value that an acknowledged commit had replaced";; *) exit 2;; esac
exit $FAILED
