#!/bin/bash
# Bug: L12
# State: open
# L12 rest. A `handover` is suspended after it has found no unlogged rows. Their writers wait for as long as it is. The pause of the pageservers only keeps it from ending first.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
up --query-nodes 0; q "$OLTP" -c "CREATE UNLOGGED TABLE u (n int)" || exit 2
paused=$(pids pageserver-{1,2}); kill -STOP $paused; ask "SELECT pg_current_xact_id()" >/dev/null &
"$BIN" handover --dir "$DIR/c" & handover=$!
sleep 4; kill -STOP $handover || exit 2
sleep 3; kill -CONT $paused
ask_within 20 "SELECT" >/dev/null || exit 2
ask "INSERT INTO u VALUES (1)" || bad "a writer has waited for 10 s: $(problems)"
kill -9 $handover
exit $FAILED
