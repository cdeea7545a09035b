#!/bin/bash
# Bug: C52
# State: mended
# CI: no
# docs/restore.md: with a backup in the bucket's place, the cluster goes on as the same one. On separate machines, run
# `restore --config`, put the epoch in layout.toml, install the files again, and start every node.
# If `reshard` ran since the backup, `restore` exits 0 and adds 'set "shards = 1" too'. layout.toml refuses that key,
# and `deploy prepare` writes the later count into every node's file. So no table can be read.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
run() { local more=
    found; q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) n" && tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
    if [ "$1" = split ]; then more='"127.0.0.7" = ["pageserver-3", "pageserver-4"]'
        layout "" "$more" && start pageserver-3 pageserver-4 && tm reshard 2 >/dev/null 2>&1 || exit 2; fi
    also_stop; rm -r "$DIR"/data/*; cp -a "$DIR/backup" "$DIR/data/bucket"; layout "" "$more"
    start store-1 safekeeper-{1,2,3}; sleep 2
    epoch=$(tm restore --config "$DIR/etc/gateway-1.toml" 2>&1 | grep Restored | grep -oE 'epoch = [0-9]+') || exit 2
    also_stop
    # Whichever of these the layout takes.
    layout "$epoch"$'\nshards = 1' "$more" || layout "$epoch" || layout "$epoch" "$more" || exit 2
    start $NODES; local end=$((SECONDS + 25))
    until got=$(timeout 10 psql -XAt "$OLTP" -c "SELECT count(*) FROM t" 2>&1) || [ $SECONDS -gt $end ]; do sleep 1; done; }
run plain >/dev/null; echo "control, with no split: $got rows"; [ "$got" = 1000 ] || exit 2
also_stop; rm -r "${DIR:?}"/{c,data,etc,backup}
run split; [ "$got" = 1000 ] || { bad "the table should have 1000 rows: ${got:-no answer}"; problems; }
exit $FAILED
