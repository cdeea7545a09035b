#!/bin/bash
# Bug: L79
# State: mended
# Needs: release a6a0212
# L79 rest. Promised: a handover ends no unlogged rows without --discard-unlogged (P156). A leader of $OLD (a6a0212) cannot hold writers back,
# so it acknowledged a row after the command has looked. The firewall only widens that gap, so this runs only in a network namespace of its own.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
[ -x "${OLD:-}" ] || { echo "set OLD to the program of a6a0212"; exit 2; }
[ "$(ip -o link show up | wc -l)" = 1 ] || exit 2
NEW=$BIN BIN=$OLD; up; q "$OLTP" -c "CREATE UNLOGGED TABLE u (n int)" || exit 2
ports=$(st "','.join(x['address'].split(':')[1] for x in n.values() if x['role'] == 'safekeeper')")
leader=$(st "*[x['pids'][0] for x in n.values() if x['state'] == 'leading']")
nft "table ip late { chain out { type filter hook output priority 0; meta skgid 61000 tcp dport { $ports } drop; }; }" || exit 2
setpriv --regid 61000 --clear-groups "$NEW" handover --dir "$DIR/c" & handover=$!
has_looked() { ss -tnp state syn-sent | grep -q "pid=$handover," || [[ $(ps -o stat= -p "$leader") == T* ]] || ! kill -0 $handover 2>/dev/null; }
end=$((SECONDS + 30)); until has_looked; do [ $SECONDS -lt $end ] && sleep 0.1 || exit 2; done
ask_within 30 "INSERT INTO u VALUES (1)" && nft delete table ip late || exit 2
wait $handover || bad "the handover has failed"
[ "$(ask_within 30 "SELECT count(*) FROM u")" != 0 ] || bad "the row is gone"
exit $FAILED
