#!/bin/bash
# Bug: L60
# State: mended
# L12 rest. docs/limits.md: `down`, `restart` and `node stop` refuse while an unlogged table has rows, unless given --discard-unlogged.
# A leader that does not answer the command within 5 s is taken for down, and killed unasked, although it leads and serves all the while.
# Here new connections to its status port are dropped for 7 s. Right: a refusal, and the rows stay. Control: nothing is dropped.
# Needs nft, and a network namespace of its own.
. "$(dirname "$0")/../lib.sh"
[ "$(ip -o link show up | wc -l)" = 1 ] || { echo "run this in a network namespace of its own"; exit 2; }
also_stop() { nft delete table inet fault; }
up; q "$OLTP" -c "CREATE UNLOGGED TABLE t AS SELECT generate_series(1, 3)" || exit 2
tm down 2>/dev/null && exit 2
port=$(st "*[x['metrics_url'].split(':')[2].split('/')[0] for x in n.values() if x['state'] == 'leading']")
drop() { nft "add table inet fault; add chain inet fault in { type filter hook input priority 0; }; add rule inet fault in tcp dport $port tcp flags & (syn|ack) == syn drop" || exit 2
    { sleep 7; nft delete table inet fault; } & }
# The fault alone costs nothing.
drop; wait $!; [ "$(q "$OLTP" -c "SELECT count(*) FROM t")" = 3 ] || exit 2
drop; tm down; status=$?; wait $!; up
got=$(q "$OLTP" -c "SELECT count(*) FROM t"); [ "$got" = 3 ] || bad "down exited $status, and $got of 3 rows are left"
exit $FAILED
