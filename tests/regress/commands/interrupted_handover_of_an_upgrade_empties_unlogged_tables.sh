#!/bin/bash
# Bug: L79
# State: mended
# Needs: release 2422e60
# Promised: a handover ends no unlogged rows without --discard-unlogged, and interrupting any command is safe (P156; runbook, "First steps").
# Happens: in an upgrade from $OLD (2422e60), an interrupted `handover` lets writers in at once, but the new primary goes on offering
# itself for a second. The old leader acknowledges an unlogged row, and then gives way. Control: the same from this release.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
NEW=$BIN; [ -x "${OLD:-}" ] || { echo "set OLD to the program of 2422e60"; exit 2; }
leader() { st "''.join(k for k, x in n.items() if x['state'] == 'leading')"; }
ask() { timeout 15 psql -XqAt "$1" -c "$2" 2>/dev/null; }
# Interrupts later and later, until a handover goes through. Sets LOST.
run() { local first direct delay it; BIN=$1 LOST=; found; first=$(leader); direct=$(st "n['$first']['url']") || exit 2
    q "$direct" -c "CREATE UNLOGGED TABLE u (n int)" || exit 2
    for _ in 1 2; do q "$direct" -c "INSERT INTO u VALUES (1)" -c "SELECT count(*) FROM u" -c "TRUNCATE u" >/dev/null || exit 2; done
    BIN=$NEW; layout || exit 2
    for it in pageserver-1 pageserver-2 "primary-$((3 - ${first#*-}))" query-1; do stop "$it"; start "$it"; sleep 1; done
    for delay in $(seq 0.05 0.35 6); do
        timeout "$delay" "$BIN" handover --dir "$DIR/c" >/dev/null 2>&1 && return
        ask "$direct" "INSERT INTO u VALUES (1)" || { sleep 3; [ "$(leader)" != "$first" ] && return; exit 2; }
        sleep 2; it=$(ask "$OLTP" "SELECT count(*) FROM u") || exit 2
        [ "$it" = 1 ] || { LOST="handover was interrupted after $delay s, $first then acknowledged a row, and the table has $it"; return; }
        ask "$direct" "TRUNCATE u" || exit 2
    done; exit 2; }
run "$NEW"; [ -z "$LOST" ] || { echo "the control failed: $LOST"; exit 2; }
also_stop; rm -r "${DIR:?}"/{c,data,etc,*.log}
run "$OLD"; [ -z "$LOST" ] || { bad "$LOST"; grep -h "is over" "$DIR"/primary-*.log; }
exit $FAILED
