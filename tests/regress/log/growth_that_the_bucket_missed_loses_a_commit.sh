#!/bin/bash
# Bug: L63
# State: mended
# L63. "With any minority of the safekeepers' disks rolled back, no commit is lost".
# A cluster is to grow from one safekeeper to three while the store is away, and the primaries keep their old files. The first safekeeper then
# reboots on a disk from before that, with the others paused. Right: it grows only once the store is back, and the election waits.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
up --safekeepers 1 --query-nodes 0; q "$OLTP" -c "CREATE TABLE t (note text)" -c "INSERT INTO t VALUES ('a')" && tm checkpoint >/dev/null 2>&1 || exit 2
disk=$DIR/c/nodes/safekeeper-1; memory=$(imprint safekeeper-1) || exit 2
crash store-1 pageserver-{1,2}; cp -a "$disk" "$DIR/disk"; cp -p "$DIR"/c/config/primary-?.toml "$DIR"
timeout 90 "$BIN" safekeepers resize 3 --dir "$DIR/c" >"$DIR/said" 2>&1 & resize=$!
has_grown() { local end=$((SECONDS + $1)); until grep -q "safekeeper-1, safekeeper-2, safekeeper-3\.\?$" "$DIR/said"; do [ $SECONDS -lt $end ] && sleep 0.2 || return; done; }
has_grown 10 || { launch store-1; has_grown 60; } || { cat "$DIR/said"; exit 2; }
kill $resize 2>/dev/null; ask "INSERT INTO t VALUES ('b')" || exit 2
others=$(pids safekeeper-{2,3}); crash safekeeper-1 primary-{1,2} gateway-1 store-1; kill -STOP $others
rm -r "$disk" "$memory"; mv "$DIR/disk" "$disk"; mv "$DIR"/primary-?.toml "$DIR/c/config"
launch store-1 pageserver-{1,2} safekeeper-1 primary-{1,2} gateway-1
early=$(ask_within 12 "$NOTES"); kill -CONT $others
got=${early:-$(ask_within 60 "$NOTES")}
[ "$got" = "a b" ] || bad "a and b were acknowledged, and the table has: $got"
exit $FAILED
