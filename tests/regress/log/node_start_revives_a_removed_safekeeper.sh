#!/bin/bash
# Bug: C56
# State: mended
# CI: no
# Safekeepers can be replaced whatever else goes on, and "node start" is always safe (P78; docs/runbook.md, "First steps").
# Here a watchdog runs "node start safekeeper-1" again and again while that one is replaced. The command reads the members before it
# waits for the lock, so it starts a safekeeper that has just been deleted. That is in no status, "node stop" does not know it, and
# it holds the ports that the next new node gets. So every later replace, resize, reshard and new query node fails until "down".
. "$(dirname "$0")/../lib.sh"
first() { tm safekeepers list --json | python3 -c "import json,sys; print(json.load(sys.stdin)['members'][0]['name'])"; }
replace() { timeout 60 "$BIN" safekeepers replace "$1" --dir "$DIR/c" >"$DIR/out" 2>&1; }
up
for _ in 1 2; do replace "$(first)" || { echo "control: $(tail -n 1 "$DIR/out")"; exit 2; }; done
for round in 1 2 3 4; do
    old=$(first); touch "$DIR/watch"
    while [ -e "$DIR/watch" ]; do tm node start "$old"; done >/dev/null 2>&1 & watchdog=$!
    replace "$old"; done=$?; rm "$DIR/watch"; wait $watchdog; [ $done = 0 ] || { cat "$DIR/out"; exit 2; }
    replace "$(first)" && continue
    bad "round $round, the next replace: $(tail -n 1 "$DIR/out")"
    echo "Again: $(tm safekeepers replace "$(first)" 2>&1 | tail -n 1)"; echo "node stop $old: $(tm node stop "$old" 2>&1)"; break
done
exit $FAILED
