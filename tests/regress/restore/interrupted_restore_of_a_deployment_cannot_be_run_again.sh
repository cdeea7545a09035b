#!/bin/bash
# Bug: B207
# State: mended
# CI: no
# Promised: "Run an interrupted restore again" (restore.md), and any command can be interrupted and run again (runbook, "First steps").
# Happens: `restore --config` is interrupted once the bucket has the new epoch, and before it has printed that. The safekeepers then stop,
# also on empty directories. Each further `restore` refuses since they are silent, and never gives the epoch.
# Control: after an earlier interruption, the next one gets as far as the new epoch.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
found; q "$OLTP" -c "CREATE TABLE t AS SELECT 1" && tm checkpoint >/dev/null 2>&1 || exit 2
SIGNAL=-KILL stop primary-{1,2} safekeeper-{1,2,3}; rm -r "$DIR"/data/safekeeper-?/*; start safekeeper-{1,2,3}; sleep 2
# Interrupts once the bucket has that object, and then starts the safekeepers again, as their units would.
interrupt_at() { local it; tm store-faults --latency 150ms >/dev/null 2>&1 || exit 2
    "$BIN" restore --config "$DIR/etc/query-1.toml" >"$DIR/said" 2>&1 & it=$!
    until [ -e "$DIR/data/bucket/$1" ]; do kill -0 $it || { cat "$DIR/said"; exit 2; }; sleep 0.01; done
    kill $it; wait $it; grep -q "epoch =" "$DIR/said" && exit 2
    tm store-faults --clear >/dev/null 2>&1; SIGNAL=-KILL stop safekeeper-{1,2,3}; start safekeeper-{1,2,3}; sleep 2; }
interrupt_at epochs/closed/0; interrupt_at epochs/restores
"$BIN" restore --config "$DIR/etc/query-1.toml" >"$DIR/said" 2>&1
grep -q "epoch =" "$DIR/said" || { bad "$(tail -n 1 "$DIR/said")"; tail -n 1 "$DIR/safekeeper-1.log"; }
exit $FAILED
