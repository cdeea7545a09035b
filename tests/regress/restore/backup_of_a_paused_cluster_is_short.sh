#!/bin/bash
# Bug: W85
# State: mended
# W85. While the nodes but the store are paused, backup takes the cluster for stopped, and succeeds without acknowledged commits. Passes with SIGNAL=CONT.
. "$(dirname "$0")/../lib.sh"
up
pids=$(st "' '.join(str(p) for x in n.values() if x['role'] != 'store' for p in x['pids'])")
q "$OLTP" -c "CREATE TABLE t (i int)"; tm checkpoint >/dev/null 2>&1
q "$OLTP" -c "INSERT INTO t VALUES (1)"
kill -"${SIGNAL:-STOP}" $pids; (sleep 15; kill -CONT $pids) &
is_refused_with "the cluster does not answer" tm backup "$DIR/backup" && exit 0; wait
tm down --now; rm -r "$DIR/c"; tm restore --from "$DIR/backup" --port "${PORT:-7400}" >/dev/null 2>&1; up
[ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 1 ] || bad "backup succeeded, and lacks a commit from before it began"
exit $FAILED
