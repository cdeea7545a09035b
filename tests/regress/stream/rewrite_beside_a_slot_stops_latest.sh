#!/bin/bash
# Bug: B764
# State: open
# CI: no, since it measures, and needs four cores of its own
# Cases: PG=15, PG=18
# Promised: a query waits only for the tables that it reads. A huge transaction delays no others.
# What happens: during a VACUUM FULL of the large objects beside a slot that is behind, `latest` of a table with a few rows fails with 57P03, for half a minute.
# The control: the same rewrite with no slot.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/slots.sh"
small_up --set wal_level=logical
must "CREATE TABLE t (n int)"
is_fresh() { must "INSERT INTO t VALUES (1)"; q "$OLAP" -v VERBOSITY=sqlstate -c "SELECT count(*) FROM t" >/dev/null 2>>"$DIR/refusals"; }
# Sets REFUSED.
rewrite() { local after=10 all=0 slowest=0 began rewriting; REFUSED=0
    must "DO \$\$ BEGIN FOR i IN 1..${N:-150000} LOOP PERFORM lo_from_bytea(0, 'abc'); COMMIT; END LOOP; END \$\$"; is_fresh || is_fresh || exit 2
    sql "VACUUM FULL pg_largeobject, pg_largeobject_metadata" & rewriting=$!
    while kill -0 $rewriting 2>/dev/null || ((after--)); do
        began=$(ms); is_fresh || REFUSED=$((REFUSED + 1)); all=$((all + 1)); slowest=$(($(ms) - began > slowest ? $(ms) - began : slowest)); sleep 0.2
    done
    wait $rewriting || exit 2; echo "$1: $REFUSED of $all reads refused, the slowest in $slowest ms, at a load of $(cut -d' ' -f1 /proc/loadavg)"; }
rewrite "with no slot"; [ $REFUSED = 0 ] || exit 2
slot behind; rewrite "beside a slot"; [ $REFUSED = 0 ] || bad "$(sort -u "$DIR/refusals")"
exit $FAILED
