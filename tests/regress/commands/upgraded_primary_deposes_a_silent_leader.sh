#!/bin/bash
# Bug: L77
# State: mended
# Needs: release 2422e60
# L60 rest. docs/limits.md: planned stops refuse while an unlogged table has rows. An upgraded primary whose first call to the leader's status
# fails takes the leader for one of its own release, and offers itself. The old leader gives way, and the rows end unasked.
# Control: the same fault, with no upgrade. OLD is the program of 2422e60. Needs nft, and a network namespace of its own.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/deployed.inc"
[ "$(ip -o link show up | wc -l)" = 1 ] && [ -x "${OLD:-}" ] || { echo "set OLD, and run this in a network namespace of its own"; exit 2; }
leader() { st "''.join(k for k, x in n.items() if x['state'] == 'leading')"; }
NEW=$BIN
run() { BIN=$1; found; first=$(leader); other=primary-$((3 - ${first#*-})); BIN=$NEW
    layout && q "$OLTP" -c "CREATE UNLOGGED TABLE u AS SELECT generate_series(1, 1000) n" || exit 2
    for it in pageserver-1 pageserver-2; do stop "$it"; start "$it"; sleep 3; done
    at=$(st "n['$first']['metrics_url'].split('/')[2]"); stop "$other"
    nft "add table inet fault; add chain inet fault in { type filter hook input priority 0; }; add rule inet fault in ip daddr ${at%:*} tcp dport ${at#*:} tcp flags & (syn|ack) == syn drop" || exit 2
    start "$other"; sleep 12; nft delete table inet fault
    got=$(timeout 20 psql -XAt "$OLTP" -c "SELECT count(*) FROM u" 2>&1); }
run "$NEW"; [ "$got" = 1000 ] || { echo "control: $got"; exit 2; }
also_stop; rm -r "${DIR:?}"/{c,data,etc}
run "$OLD"
[ "$got" != 0 ] || { bad "nobody has stopped $first, yet $(leader) leads, and the table has 0 rows of 1000"; grep -h "is over" "$DIR"/primary-*.log; }
exit $FAILED
