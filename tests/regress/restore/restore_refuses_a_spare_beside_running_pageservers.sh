#!/bin/bash
# Bug: B262
# State: open
# B262. Promised: a lost manifest is written again by a pageserver that has its directory, or else `restore` goes on from its spare (docs/runbook.md; P148).
# The safekeepers' disks and the manifest are lost while the pageservers run. `restore` refuses. CONTROL=1 stops the pageservers first.
# Race: a pageserver must upload a layer before `restore` stops it.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/nodes.inc"
up --query-nodes 0
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) n" && tm checkpoint >/dev/null 2>&1 && q "$OLTP" -c "INSERT INTO t VALUES (0)" || exit 2
crash safekeeper-{1,2,3} ${CONTROL:+pageserver-1 pageserver-2}
rm -r "$DIR"/c/nodes/safekeeper-* "$DIR/c/bucket/pages/0/manifest" || exit 2
tm restore >/dev/null 2>"$DIR/err" || { bad "$(cat "$DIR/err")"; exit 1; }
up; [ "$(q "$OLTP" -c "SELECT count(*) FROM t WHERE n > 0")" = 1000 ] || bad "rows are lost"
exit $FAILED
