#!/bin/bash
# Bug: B764
# State: open
# CI: no, since it measures, and needs four cores of its own
# Cases: PG=15, PG=18
# Promised: writes resume within 3 s of the leader's death. The only bound on the mappings of a catalog's rewrite is 64 MB.
# What happens: after a VACUUM FULL of the large objects beside a slot that is behind, each failover takes about 10 s, with 7 MB of mappings.
# A boot writes one file for each transaction that has a row there. The control: a failover with that slot and those rows, before the rewrite.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/slots.sh"
small_up --set wal_level=logical --query-nodes 0
must "CREATE TABLE t (n int)"; slot behind
must "DO \$\$ BEGIN FOR i IN 1..${N:-100000} LOOP PERFORM lo_from_bytea(0, 'abc'); COMMIT; END LOOP; END \$\$"
# Sets TOOK, in milliseconds. First the pageservers get time to be level.
timed_failover() { local old began; tm checkpoint >/dev/null 2>&1; old=$(leader); PIDS=$(pids "$old"); began=$(ms); kill -9 $PIDS; sleep 0.3
    ask_within 300 "INSERT INTO t VALUES (1)" || exit 2; TOOK=$(($(ms) - began)); WAIT=120 start "$old"; }
timed_failover; BEFORE=$TOOK; echo "before the rewrite: $BEFORE ms, at a load of $(cut -d' ' -f1 /proc/loadavg)"
[ $BEFORE -le 3000 ] || exit 2
must "VACUUM FULL pg_largeobject, pg_largeobject_metadata"
timed_failover; echo "after it: $TOOK ms, at a load of $(cut -d' ' -f1 /proc/loadavg)"; grep -h "after the election" "$DIR"/c/logs/primary-*.log | sort
[ $TOOK -le $((BEFORE + 3000)) ] || bad "a failover took $TOOK ms"
exit $FAILED
