#!/bin/bash
# Bug: C70
# State: mended
# CI: no
# C70. Promised: "Run an interrupted restore again", and "The two histories never mix" (docs/restore.md; P73, P141); `checkpoint` publishes all (P94).
# A `restore --config` stalls as it writes the lake's head. The operator runs it again, and the cluster goes on. Then the first one's request
# gets through. It fails its condition, and writes again: the lake goes back to that command's epoch, and loses its later cuts.
# No cut is published any more, even after a restart. CONTROL=1 kills the first command before its request gets through.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
. "$HERE/lib/stalling.inc" lake/head
publishes() { timeout 15 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>"$DIR/said"; }
soon publishes
[ -z "${CONTROL:-}" ] || kill -9 $FIRST
touch "$DIR/healed"; wait $FIRST; tail -n 1 "$DIR/first"
q "$OLTP" -c "INSERT INTO t VALUES ('later')" || exit 2
publishes && exit 0
also_stop; start $NODES; soon q "$OLTP" -c ""
publishes || bad "no cut is published, though every node was restarted: $(tail -n 1 "$DIR/said")"
got=$(PGCONNECT_TIMEOUT=5 timeout 15 psql -XAt "$OLAP" -c "SELECT count(*) FROM t" 2>&1); [ "$got" = 3 ] || bad "an analyst gets: $got"
exit $FAILED
