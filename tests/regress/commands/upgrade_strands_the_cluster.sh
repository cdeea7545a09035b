#!/usr/bin/env bash
# Bug: C23
# State: mended
# CI: no
# Needs: release 47bbd8f
. "$(dirname "$0")/../lib.sh"
# Promised: "`tidemark restart` restarts every node of a cluster on one machine in turn ... which is also how it is upgraded."
# The lake and the skeletons of 47bbd8f are of the first format. After `restart`, analytics must answer, and so must
# the transaction endpoint once a table's pages have left the pageservers' disks. OLD must name a build of 47bbd8f.
NEW=$BIN; BIN=$(realpath "${OLD:?OLD must name the older tidemark}") || exit 2
up
q "$OLTP" -c "CREATE TABLE t AS SELECT n, md5(n::text) FROM generate_series(1, 100000) n" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
[ "$(q "$OLAP" -c "SELECT count(*) FROM t")" = 100000 ] || exit 2
timeout 200 "$NEW" restart --dir "$DIR/c" >"$DIR/out" 2>&1 || bad "restart ended with $?: $(tail -n 1 "$DIR/out")"
BIN=$NEW
answer=$(q "$OLAP" -c "SELECT count(*) FROM t" 2>&1); [ "$answer" = 100000 ] || bad "analytics: $answer"
problems
# "Always safe", says the runbook.
for node in pageserver-1 pageserver-2; do
    tm node stop $node; rm -r "$DIR/c/nodes/$node"; tm node start $node; sleep 3
done 2>/dev/null
tm handover >/dev/null 2>&1; sleep 1
answer=$(q "$OLTP" -c "SELECT count(*) FROM t" 2>&1); [ "$answer" = 100000 ] || bad "transactions, on cold pageservers: $answer"
exit $FAILED
