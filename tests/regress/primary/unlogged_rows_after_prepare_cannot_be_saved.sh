#!/bin/bash
# Bug: L76
# State: mended
# Needs: release 2422e60
# L76 rest. Promised: an upgrade ends no unlogged rows without --discard-unlogged (P156). They are first written after `deploy prepare`, and all pageservers
# are then upgraded from $OLD (2422e60). `handover` refuses, and its advice could not be followed.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
[ -x "${OLD:-}" ] || { echo "set OLD to the program of 2422e60"; exit 2; }
NEW=$BIN BIN=$OLD; found; first=$(st "''.join(k for k, x in n.items() if x['state'] == 'leading')"); BIN=$NEW
layout && q "$OLTP" -c "CREATE UNLOGGED TABLE u AS SELECT generate_series(1, 1000) n" || exit 2
for it in pageserver-1 pageserver-2 "primary-$((3 - ${first#*-}))"; do stop "$it"; start "$it"; sleep 3; done
tm handover 2>&1 | grep -q "SET LOGGED" || exit 2
timeout 20 psql -Xq "$OLTP" -c "ALTER TABLE u SET LOGGED" || bad "the advice of handover cannot be followed"
[ $FAILED = 1 ] || { tm handover >/dev/null && [ "$(q "$OLTP" -c "SELECT count(*) FROM u")" = 1000 ]; } || bad "the rows have not outlasted the handover"
exit $FAILED
