#!/bin/bash
# Bug: U1
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# "An acknowledged commit survives." safekeeper-1 and safekeeper-3 acknowledge a commit while safekeeper-2 and all readers are away. Everything
# crashes, and safekeeper-1 comes back on an older copy of its disk, with every node but safekeeper-3. Right: the commit is there, at the latest
# once safekeeper-3 is back. WITNESS=gateway-1 is the control: that node does not crash.
up
node() { local verb=$1 name; shift; for name; do timeout 30 "$BIN" node $verb $name --dir "$DIR/c" >/dev/null 2>&1; done; }
ask() { PGCONNECT_TIMEOUT=5 timeout 10 psql -XqAt "$OLTP" -c "$1" 2>/dev/null; }
count_within() { local end=$((SECONDS + $1)); until rows=$(ask "SELECT count(*) FROM t"); do [ $SECONDS -lt $end ] && sleep 0.5 || return 1; done; }
q "$OLTP" -c "CREATE TABLE t (n int)" -c "INSERT INTO t VALUES (1)" && q "$OLTP" -c "INSERT INTO t VALUES (2)" || exit 2

node stop query-1 pageserver-1 pageserver-2 safekeeper-2
cp -a "$DIR/c/nodes/safekeeper-1" "$DIR/old" || exit 2
[ "$(ask "INSERT INTO t VALUES (3) RETURNING n")" = 3 ] || exit 2
kill -9 $(st "' '.join(str(p) for k, x in n.items() if k != '${WITNESS:-}' for p in x['pids'])") 2>/dev/null
flock "$DIR/c/nodes/safekeeper-1/lock" true
rm -rf "$DIR/c/nodes/safekeeper-1" && mv "$DIR/old" "$DIR/c/nodes/safekeeper-1" || exit 2

node start $(st "' '.join(k for k, x in n.items() if k != 'safekeeper-3' and x['state'] == 'down')")
count_within 20 || { echo "It waits for safekeeper-3."; node start safekeeper-3; count_within 40 || exit 2; }
[ "$rows" = 3 ] || bad "three commits were acknowledged, and $rows are there"
exit $FAILED
