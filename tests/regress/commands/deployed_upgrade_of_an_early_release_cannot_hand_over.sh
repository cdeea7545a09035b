#!/bin/bash
# Bug: B206
# State: open
# Needs: release a6a0212
# Promised: a deployment is upgraded node by node, and then by the new program's `handover`, which refuses only over unlogged rows (P156, P213).
# Happens: a leader of $OLD (a6a0212) lacks the route by which it is asked, so `handover` always fails, and says to try again. There is no
# unlogged table, and that leader has no pageserver left. Control: the same from this release.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
NEW=$BIN; [ -x "${OLD:-}" ] || { echo "set OLD to the program of a6a0212"; exit 2; }
run() { local first it; BIN=$1; found; first=$(st "''.join(k for k, x in n.items() if x['state'] == 'leading')"); [ -n "$first" ] || exit 2
    BIN=$NEW; layout >"$DIR/said" || return
    for it in safekeeper-{1,2,3} pageserver-{1,2} "primary-$((3 - ${first#*-}))" query-1; do stop "$it"; start "$it"; sleep 1; done
    tm handover >"$DIR/said" 2>&1 || tm handover >"$DIR/said" 2>&1; }
run "$NEW" || exit 2
also_stop; rm -r "${DIR:?}"/{c,data,etc}
run "$OLD" || { grep -q unlogged "$DIR/said" || exit 2; bad "$(cat "$DIR/said")"; }
exit $FAILED
