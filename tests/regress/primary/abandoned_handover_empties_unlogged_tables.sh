#!/usr/bin/env bash
# Bug: L12
# State: mended
. "$(dirname "$0")/../lib.sh"
# L12. `handover --discard-unlogged` waits for the pageservers, and is given up. A safekeeper that stood still passes
# its request on later, and the leader discards rows that were written since. CONTROL=1: no safekeeper stands still.
# The leader drops a safekeeper that is silent for 2 to 4 s, and the request with it, so this sometimes passes.
up
pids() { st "' '.join(str(x['pids'][0]) for x in n.values() if x['role'] == '$1')"; }
pageservers=$(pids pageserver); read -r safekeeper _ <<<"$(pids safekeeper)"
q "$OLTP" -c "CREATE UNLOGGED TABLE cart (id int)" -c "CREATE TABLE sale (id int)" -c "INSERT INTO sale VALUES (1)" || exit 2
leader() { st "[(k, x['term']) for k, x in n.items() if x['state'] == 'leading']"; }
sleep 2; before=$(leader)

kill -STOP $pageservers
timeout 5 psql -Xq "$OLTP" -c "INSERT INTO sale VALUES (2)"; inserted=$?
"$BIN" handover --discard-unlogged --dir "$DIR/c" & asker=$!
sleep 0.7; [ -n "${CONTROL:-}" ] || kill -STOP "$safekeeper"
sleep 0.3; kill "$asker"; wait "$asker"; asked=$?
sleep 1; kill -CONT $pageservers
sleep 0.3; q "$OLTP" -c "INSERT INTO cart SELECT generate_series(1, 3)"
rows=$(q "$OLTP" -c "SELECT count(*) FROM cart")
kill -CONT "$safekeeper"
[ "$inserted $rows" = "0 3" ] && [ "$asked" != 0 ] || exit 2

sleep 5; rows=$(q "$OLTP" -c "SELECT count(*) FROM cart") || exit 2
[ "$rows" = 3 ] || bad "$rows of 3 rows that were written after the command had ended are left. $before led, and now $(leader)"
grep -h "asked to hand over" "$DIR"/c/logs/primary*.log
q "$OLTP" -c "DROP TABLE cart"
exit $FAILED
