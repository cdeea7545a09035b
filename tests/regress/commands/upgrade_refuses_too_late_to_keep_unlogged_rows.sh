#!/bin/bash
# Bug: L76
# State: mended
# Needs: release 2422e60
# L60 rest. In the steps of docs/deploying.md, "Upgrade", the first refusal over unlogged rows is that of `handover`, and it advises SET LOGGED.
# By then the old leader has no pageserver, so that hangs and fails, as does pg_dump. Only --discard-unlogged ends the outage.
# Control: the same steps within one release. OLD is the program of 2422e60.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
NEW=$BIN; [ -x "${OLD:-}" ] || { echo "set OLD"; exit 2; }
run() { BIN=$1; found; first=$(st "''.join(k for k, x in n.items() if x['state'] == 'leading')"); BIN=$NEW
    q "$OLTP" -c "CREATE UNLOGGED TABLE u AS SELECT generate_series(1, 1000) n" || exit 2
    layout || { grep -q unlogged "$DIR/prepare.err" && return; exit 2; }
    for it in pageserver-1 pageserver-2 "primary-$((3 - ${first#*-}))"; do stop "$it"; start "$it"; sleep 3; done
    tm handover 2>&1 | grep -q "SET LOGGED" || exit 2
    timeout 75 psql -Xq "$OLTP" -c "ALTER TABLE u SET LOGGED"; }
run "$NEW" || exit 2
also_stop; rm -r "${DIR:?}"/{c,data,etc}
run "$OLD" || { bad "the advice of handover cannot be followed"; timeout 10 pg_dump "$OLTP" -t u >/dev/null || echo "nor does pg_dump work"
    echo "COPY gives $(timeout 5 psql -XAt "$OLTP" -c "COPY u TO STDOUT" | wc -l) rows"; }
exit $FAILED
