#!/bin/bash
# Bug: W181
# State: mended
# Promised: no answer depends on a wall clock, `checkpoint` returns once all is published, and DuckDB reads the cut that is served
# when it begins, if its own clock is not ahead. The query node's wall clock is ahead by $AHEAD seconds for a moment, and is set right.
# DuckDB then goes on reading the old rows, with no error, after later commits and checkpoints. Controls: the same steps before the jump, and AHEAD=0.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/nodes.inc"
cc -shared -fPIC -o "$DIR/clock.so" -DMARK="\"$DIR/ahead\"" -DAHEAD="${AHEAD:-600}" -x c - <<'END' || exit 2
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME && access(MARK, F_OK) == 0) now->tv_sec += AHEAD;
    return result;
}
END
up; crash query-1; LD_PRELOAD=$DIR/clock.so launch query-1; up
q "$OLTP" -c "CREATE TABLE t (n int)" && tm status --json >"$DIR/status.json" || exit 2
add() { q "$OLTP" -c "INSERT INTO t VALUES (1)" && tm checkpoint >/dev/null 2>&1 || exit 2; }
duck() { PYTHONPATH=$HERE/lib "$PY" -c "from engines import Engines; print(Engines('$DIR/status.json').duck.execute('SELECT count(*) FROM t').fetchone()[0])"; }
add; [ "$(duck)" = 1 ] || exit 2
add; [ "$(duck)" = 2 ] || exit 2
touch "$DIR/ahead"; add; echo "while the clock is ahead, DuckDB counts $(duck) of 3"; rm "$DIR/ahead"
for rows in 4 5; do
    add; got=$(duck) || continue
    [ "$got" = $rows ] || bad "all clocks are right, and after a checkpoint a new DuckDB counts $got of $rows rows"
done
tm status | tail -n 1
exit $FAILED
