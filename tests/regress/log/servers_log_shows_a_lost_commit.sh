#!/bin/bash
# Bug: K14
# State: mended
# CI: no
# The server's log is not gated. With no majority, one session commits, and another writes what it sees there. The leader and the one safekeeper that
# has the commit are killed. Control: neither client has had an answer.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
up --query-nodes 0; q "$OLTP" -c "CREATE TABLE t AS SELECT 'a' AS note" || exit 2
leader=$(st "*[k for k, x in n.items() if x['state'] == 'leading']")
q "$OLTP" -c "DO 'BEGIN WHILE count(*) < 2 FROM t LOOP PERFORM pg_sleep(0.01); END LOOP; RAISE LOG ''% rows'', 2; END'" 2>/dev/null & reader=$!
until [ -n "$(ask "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")" ]; do kill -0 $reader || exit 2; done
q "$OLTP" -c "BEGIN; INSERT INTO t VALUES ('b')" -c "\\! kill -9 $(pids safekeeper-2 safekeeper-3)" -c COMMIT 2>/dev/null && exit 2
wait $reader && exit 2
crash safekeeper-1 "$leader"; launch safekeeper-2 safekeeper-3
[ "$(ask_within 120 "$NOTES")" = a ] || exit 2
! grep -h "LOG:  2 rows" "$DIR/c/logs/$leader.log" || bad "the log shows a row that was never committed"
exit $FAILED
