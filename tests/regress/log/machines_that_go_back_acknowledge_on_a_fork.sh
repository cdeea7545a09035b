#!/bin/bash
# Bug: L62
# State: mended
# L2 rest. "There is one history", and if a majority of the disks goes back, "an election then also checks the bucket".
# All machines go back with their memory (the imprints), and the bucket has later commits. The cluster answers without those, and
# acknowledges new ones, which the `restore` that it then asks for gives up. Right: no commit is acknowledged. Control: they have rebooted.
# LATENCY is that of the store.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
trial() {
    up; q "$OLTP" -c "CREATE TABLE t (note text)" -c "INSERT INTO t VALUES ('a')" && tm checkpoint >/dev/null 2>&1 || exit 2
    memory=$(for i in 1 2 3; do imprint safekeeper-$i; done)
    tm down --now 2>/dev/null; cp -a --sparse=always "$DIR/c/nodes" "$DIR/disks"; mkdir "$DIR/memory"; cp -p $memory "$DIR/memory" || exit 2
    up; q "$OLTP" -c "INSERT INTO t SELECT 'b' FROM generate_series(1, 1000)" && tm checkpoint >/dev/null 2>&1 || exit 2
    tm down --now 2>/dev/null; rm -r "$DIR/c/nodes" $memory; mv "$DIR/disks" "$DIR/c/nodes"
    [ "$1" = rebooted ] || cp -p "$DIR"/memory/* /dev/shm/
    start store-1; tm store-faults --latency "${LATENCY:-2s..5s}" >/dev/null 2>&1 || exit 2
    launch safekeeper-{1,2,3} pageserver-{1,2} primary-{1,2} gateway-1 query-1
    end=$((SECONDS + 25)); while [ $SECONDS -lt $end ]; do ask "INSERT INTO t VALUES ('c') RETURNING clock_timestamp()::time, ($NOTES)"; sleep 0.05; done >"$DIR/acknowledged"
    { echo "$1:"; sed -n '1p;$p' "$DIR/acknowledged"; problems | sed -n 1,2p; } >&2
    tm down --now 2>/dev/null; tm restore >&2; up
    echo $(($(wc -l <"$DIR/acknowledged") - $(ask "SELECT count(*) FROM t WHERE note = 'c'"))); finish
}
[ "$(trial rebooted)" -le 0 ] || exit 2
lost=$(trial running) || exit 2
[ "$lost" -le 0 ] || bad "$lost commits were acknowledged on a second history, and are lost"
exit $FAILED
