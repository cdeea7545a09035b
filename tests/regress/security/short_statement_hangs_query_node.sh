#!/bin/bash
# Bug: C13
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# "A statement that times out or is cancelled stops, whatever it was doing", and a role without grants costs only itself.
# Each statement below goes on after its timeout and after its session has gone: the first for 2^60 steps. It keeps a thread of the
# small lane, so once it has been sent as often as the node has cores, no query of anybody is answered until the node is restarted.
# The query node is held to two cores here, to keep it small. WAIT is how long work may outlive its timeout.
up; role; WAIT=${WAIT:-20}
restart() { kill -9 "$(st "n['query-1']['pids'][0]")"; sleep 1
    taskset -c "$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")')" "$BIN" node start query-1 --dir "$DIR/c" >/dev/null 2>&1
    for _ in $(seq 60); do q "$OLAP" -c SELECT >/dev/null 2>&1 && break; sleep 0.5; done; PID=$(st "n['query-1']['pids'][0]"); }
is_busy() { for _ in 1 2 3; do grep -qs '(sql) R' /proc/$PID/task/*/stat || return 1; sleep 0.2; done; }
send() { q "$U_OLAP" -c "SET statement_timeout = '1s'" -c "$1" 2>&1 | cut -c1-80; }
outlives() { send "$2"; local end=$((SECONDS + WAIT))
    while is_busy; do [ $SECONDS -lt $end ] || { bad "$1 is still running $WAIT s after its timeout"; restart; return; }; done; }
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 AS n" || exit 2
restart
outlives "the control" "SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b WHERE a + b < 0"; [ $FAILED = 0 ] || exit 2

PATH_QUERY="SELECT jsonb_path_exists(to_jsonb(x), '\$$(printf '[0,0]%.0s' $(seq 60)).a') FROM generate_series(1, 2) x"
for _ in 1 2; do send "$PATH_QUERY"; done
q "$OLAP" -c "SET statement_timeout = '${WAIT}s'" -c "SELECT n FROM t" >/dev/null 2>"$DIR/err" ||
    bad "after two statements of ${#PATH_QUERY} bytes whose sessions have gone, the superuser's SELECT n FROM t got: $(cat "$DIR/err")"
is_busy && { bad "jsonb_path_exists is still running"; restart; }

outlives regexp_replace "SELECT regexp_replace(repeat('a', 3000000), 'a', repeat('\1', 3000000), 'g')"
outlives "a sort key of ICU" "SELECT ('a' || repeat(E'\u0301\u0316', 1000000)) COLLATE \"vi-x-icu\" < 'b'"
exit $FAILED
