#!/bin/bash
# Bug: C66
# State: mended
# CI: no
# A cluster that was made from a backup has archived no log yet. The store stalls, the cluster is killed, and all safekeepers' disks
# are lost. `restore` is interrupted while it uploads the pageserver's unpublished layers.
# It must finish when it is run again. Control: it is interrupted before the first upload.
. "$(dirname "$0")/../lib.sh"
up --replicas 1 --primaries 1
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 a" && tm backup "$DIR/backup" >/dev/null 2>&1 && tm down --now 2>/dev/null || exit 2
rm -r "$DIR/c"; tm restore --from "$DIR/backup" --port "${PORT:-7400}" >/dev/null 2>&1 || exit 2
up --memory-table 1MB --store-latency 100ms; tm store-faults --stall >/dev/null 2>&1 || exit 2
q "$OLTP" -c "INSERT INTO t VALUES (2)" -c "CREATE TABLE filler AS SELECT generate_series(1, 300000)" || exit 2
q "$OLAP" -c "SET tidemark.max_wait = '1min'" -c "SELECT count(*) FROM filler" >/dev/null || exit 2
tm down --now 2>/dev/null; rm -r "$DIR"/c/nodes/safekeeper-*
layers() { echo "$DIR"/c/bucket/pages/0/*/changes-*; }
BEFORE=$(layers)
has_uploaded() { [ "$(layers)" != "$BEFORE" ]; }
interrupt_once() {
    "$BIN" --dir "$DIR/c" restore >"$DIR/said" 2>&1 & local pid=$!
    until "$@"; do kill -0 $pid || exit 2; sleep 0.01; done
    kill $pid; wait $pid
}
interrupt_once grep -qs "A restore reaches" "$DIR/said"
SAID=$(tm restore --dry-run 2>/dev/null) || exit 2
interrupt_once has_uploaded
[ "$(tm restore)" = "$SAID" ] || { bad "the restore cannot be finished"; tm restore --accept-losses; tm up --detach; exit 1; }
up; [ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 2 ] || bad "a commit that the pageserver had is lost"
exit $FAILED
