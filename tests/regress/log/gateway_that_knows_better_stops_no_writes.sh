#!/bin/bash
# Bug: L61
# State: mended
# L61. Promised: a loss that cannot be prevented stops writes, and shows in the status, once a node that knows better answers.
# All machines go back but the gateway's, which is paused until a primary has been elected. Control: the write before it returns, and after its restart.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
up --query-nodes 0; q "$OLTP" -c "CREATE TABLE t (note text)" || exit 2
memory=$(for i in 1 2 3; do imprint safekeeper-$i; done)
crash store-1 safekeeper-{1,2,3}; mkdir "$DIR/old"; cp -a --sparse=always "$DIR"/c/nodes/safekeeper-? "$DIR/old" || exit 2
launch safekeeper-{1,2,3}; ask_within 60 "INSERT INTO t VALUES ('b')" && sleep 1 || exit 2
gateway=$(pids gateway-1); others=$(pids safekeeper-{1,2,3} pageserver-{1,2} primary-{1,2})
kill -STOP $gateway; kill -9 $others; sleep 1
rm -r "$DIR"/c/nodes/{safekeeper,pageserver}-?/* $memory; cp -a "$DIR"/old/* "$DIR/c/nodes"
launch store-1 safekeeper-{1,2,3} pageserver-{1,2} primary-1
OLTP=$(st "n['primary-1']['url']"); ask_within 120 "INSERT INTO t VALUES ('c')" || exit 2
kill -CONT $gateway
end=$((SECONDS + 20)); until [[ $(problems) = *'writes are refused because gateway-1'* ]]; do [ $SECONDS -lt $end ] && sleep 0.3 || break; done
if ask "INSERT INTO t VALUES ('d')"; then bad "writes go on, and the table has: $(ask "$NOTES")"; exit 1; fi
crash gateway-1; launch gateway-1
ask_within 60 "INSERT INTO t VALUES ('e')" || bad "writes do not go on after the commit was given up"
exit $FAILED
