#!/bin/bash
# Bug: B99
# State: mended
# CI: no
# On 18, a scan that waits for a pageserver heeds neither statement_timeout, nor a cancel, nor pg_terminate_backend.
# Passes with PG=15.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-18}"
q "$OLTP" -c "CREATE TABLE t AS SELECT i, repeat('x', 50) FROM generate_series(1, 150000) i; CREATE TABLE small (i int); ANALYZE"
tm handover >/dev/null 2>&1  # The cache is cold now.
pids=$(st "' '.join(str(p) for x in n.values() if x['role'] == 'pageserver' for p in x['pids'])")
ask="SELECT count(*) FILTER (WHERE pg_cancel_backend(pid) AND pg_terminate_backend(pid)) FROM pg_stat_activity WHERE application_name = 'scan' AND state = 'active'"
q "$OLTP" -c "$ask" >/dev/null  # This brings in the catalogs.
PGAPPNAME=scan psql -XqAt "$OLTP" -o /dev/null >"$DIR/scan" 2>&1 <<S &
SET max_parallel_workers_per_gather = 0;
EXPLAIN SELECT count(*) FROM t; SELECT count(*) FROM small;
SET statement_timeout = '500ms';
\! kill -STOP $pids; touch $DIR/paused
\timing on
SELECT count(*) FROM t;
S
scan=$!
until [ -e "$DIR/paused" ]; do sleep 0.1; done
sleep 8; kill -0 $scan 2>/dev/null && bad "a statement with a timeout still runs after 8 s"
timeout 5 psql -XqAt "$OLTP" -c "$ask" >/dev/null || echo "the operator's session got no answer"
sleep 5; kill -0 $scan 2>/dev/null && bad "it still runs 5 s after pg_cancel_backend and pg_terminate_backend"
kill -CONT $pids; wait $scan; cat "$DIR/scan"
exit $FAILED
