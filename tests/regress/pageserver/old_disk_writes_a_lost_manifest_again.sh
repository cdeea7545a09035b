#!/bin/bash
# Bug: L19
# State: mended
. "$(dirname "$0")/../lib.sh"
# runbook.md: a lost manifest is written again by a pageserver "that has its directory. If none has, put its last version back".
# The nodes and the manifest are lost. A pageserver is started on a snapshot of its disk whose log has expired, writes its old manifest,
# and sweeps the later layers. Right: once the last version is put back, a restore gives all rows.
up --replicas 1 --retention 5s --cut-interval 1s --lake-grace 1s
BUCKET=$(st "s['store']['dir']"); PID=$(st "n['pageserver-1']['pids'][0]")
tm checkpoint >/dev/null 2>&1 || exit 2
kill -STOP "$PID"; cp -a "$DIR/c/nodes/pageserver-1" "$DIR/snapshot"; kill -CONT "$PID"
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 100000) AS id" || exit 2
for _ in 1 2; do tm checkpoint --compact >/dev/null 2>&1 && q "$OLTP" -c "UPDATE t SET id = id WHERE id = 1" || exit 2; done
tm down >/dev/null 2>&1 || exit 2
rm -r "$DIR"/c/nodes/*; mv "$DIR/snapshot" "$DIR/c/nodes/pageserver-1"; mv "$BUCKET/pages/0/manifest" "$DIR/last"
for name in store-1 pageserver-1; do tm node start $name >/dev/null 2>&1; done
sleep 40; problems; tm down --now >/dev/null 2>&1
rm -r "$DIR"/c/nodes/*; mv "$DIR/last" "$BUCKET/pages/0/manifest"
tm restore || { bad "the last manifest cannot be restored"; exit 1; }
up
rows=$(q "$OLTP" -c "SELECT count(*) FROM t" 2>&1 | head -1)
[ "$rows" = 100000 ] || bad "the table has $rows of 100000 rows"
exit $FAILED
