#!/bin/bash
# Bug: C51
# State: mended
# CI: no
# C8 rest. "A leader that is cut off from a shard or the gateways gives way to one that is not." A stateful firewall drops new connections
# to the leader's PostgreSQL and keeps the old ones, as a changed rule does. No client can log in, and it leads for good.
# Right: the waiting primary takes over. Control: the old connections are dropped too. Needs nft, and a network namespace of its own.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
[ "$(ip -o link show up | wc -l)" = 1 ] || { echo "run this in a network namespace of its own"; exit 2; }
also_stop() { nft delete table inet fault; }
up; q "$OLTP" -c "CREATE TABLE t (note text)" || exit 2
trial() {
    sleep 3; local port began=$SECONDS; port=$(st "*[x['address'].split(':')[1] for x in n.values() if x['state'] == 'leading']")
    nft "add table inet fault; add chain inet fault in { type filter hook input priority 0; }; add rule inet fault in tcp dport $port $1 drop" || exit 2
    ask_within 75 "INSERT INTO t VALUES ('a')"; local status=$?
    echo "after $((SECONDS - began)) s the status says: $(tm status | tail -n 1)"; problems; also_stop; return $status
}
trial "" || exit 2
tm down 2>/dev/null; up
trial "tcp flags & (syn|ack) == syn" || bad "no new session has committed for 75 s, beside a primary that waits"
exit $FAILED
