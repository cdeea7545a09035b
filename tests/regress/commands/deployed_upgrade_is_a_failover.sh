#!/bin/bash
# Bug: L60
# State: mended
# Needs: release 7f11d97
# docs/deploying.md, "Upgrade": restart the nodes one at a time, the pageservers before the primaries, and run `handover`
# before the leader's turn. docs/limits.md: planned stops refuse while an unlogged table has rows.
# Once the waiting primary has the new program, the old leader ends its term by itself, as in a failure, before its turn.
# Unlogged rows are gone with no refusal. The `handover` then goes the wrong way, and fails after a minute.
# OLD is the program of 7f11d97 or a6a0212.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
NEW=$BIN; [ -x "${OLD:-}" ] || { echo "set OLD"; exit 2; }
leader() { st "''.join(k for k, x in n.items() if x['state'] == 'leading')"; }
run() { BIN=$1; found; first=$(leader)
    BIN=$NEW; layout || exit 2
    q "$OLTP" -c "CREATE UNLOGGED TABLE u AS SELECT generate_series(1, 1000) n" || exit 2
    for it in pageserver-1 pageserver-2 "primary-$((3 - ${first#*-}))"; do stop "$it"; start "$it"; sleep 3; done
    sleep 5; got=$(timeout 20 psql -XAt "$(st "n['$(leader)']['url']")" -c "SELECT count(*) FROM u" 2>&1); }
run "$NEW"; echo "control, from the same release: $got rows"; [ "$got" = 1000 ] || exit 2
also_stop; rm -r "${DIR:?}"/{c,data,etc}
run "$OLD"
[ "$got" != 0 ] || { bad "nobody has stopped $first, yet $(leader) leads, and the table has 0 rows of 1000"; grep -h "is over" "$DIR"/primary-*.log; }
timeout 20 psql -XAt "$OLTP" -c "" 2>&1 | tail -n 1
exit $FAILED
