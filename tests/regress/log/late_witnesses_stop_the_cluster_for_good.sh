#!/bin/bash
# Bug: C3
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# One safekeeper comes back on an old disk, beside one that had been away. The third, which has every commit, and the
# pageservers start a few seconds later; the bucket is there all along and holds every commit too. The primary cannot boot without
# a pageserver, but has committed a new term at the old position by then. The runbook says "start the ones that are down", and
# "Start everything, in any order". Right: all rows, once all nodes are up. CONTROL=1 starts the pageservers first.
node() { for name in "${@:2}"; do timeout "${WAIT:-20}" "$BIN" node "$1" "$name" --dir "$DIR/c" >/dev/null 2>&1 & done; wait; }
count() { PGCONNECT_TIMEOUT=10 timeout 15 psql -XqAt "$OLTP" -c "SELECT count(*) FROM t" 2>&1; }
up
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 100) AS id" || exit 2
node stop safekeeper-2; node stop safekeeper-1
cp -a --sparse=always "$DIR/c/nodes/safekeeper-1" "$DIR/old" || exit 2
node start safekeeper-1
for try in $(seq 30); do [ "$(count)" = 100 ] && break; sleep 1; done
q "$OLTP" -c "INSERT INTO t SELECT generate_series(101, 5000)" && tm checkpoint >/dev/null 2>&1 || exit 2
tm down --now >/dev/null 2>&1
rm -rf "$DIR/c/nodes/safekeeper-1"; mv "$DIR/old" "$DIR/c/nodes/safekeeper-1"

WAIT=5 node start store-1 ${CONTROL:+pageserver-1 pageserver-2}
WAIT=5 node start safekeeper-1 safekeeper-2 primary-1 primary-2
sleep 5
node start safekeeper-3 pageserver-1 pageserver-2 gateway-1 query-1
end=$((SECONDS + 75)); until answer=$(count); [[ $answer =~ ^[0-9]+$ ]] || [ $SECONDS -gt $end ]; do sleep 1; done
echo "with every node running: $answer"
if [ "$answer" != 5000 ]; then
    bad "5000 rows were acknowledged, and safekeeper-3, both pageservers and the bucket have them"
    tm status | sed -n '/^NODE/,$p'
    grep -h -E "won term|rolled back|is over" "$DIR"/c/logs/{primary,safekeeper}-*.log | sort | tail -n 6 | cut -c1-240
fi
exit $FAILED
