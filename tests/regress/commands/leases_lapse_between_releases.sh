#!/bin/bash
# Bug: S25
# State: mended
# Needs: release 2422e60
# Promised: `restart` upgrades a running cluster (P214). Query nodes and primaries of $OLD (2422e60) and of this release speak other versions of the roles' lease.
# All through it a REVOKE must return long before a lease would end, and hold.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
[ -x "${OLD:-}" ] || { echo "set OLD to the program of 2422e60"; exit 2; }
NEW=$BIN BIN=$OLD; up; role; q "$OLTP" -c "CREATE TABLE t AS SELECT 42 n" || exit 2; BIN=$NEW
read_at() { q "$U_OLAP" -c "SET tidemark.read_at = $1" -c "TABLE t" 2>&1; }
withdraw() { ask_within 60 "GRANT SELECT ON t TO u" || exit 2; local end=$((SECONDS + 60))
    until [ "$(read_at available)" = 42 ]; do [ $SECONDS -lt $end ] && sleep 0.1 || { bad "$1: $(read_at available)"; return; }; done
    timeout 30 psql -Xq "$OLTP" -c "REVOKE SELECT ON t FROM u"
    case $? in 0) [ "$(read_at available)" != 42 ] || bad "$1: the grant is honoured" ;; 124) bad "$1: REVOKE waits" ;; esac; }
tm restart >"$DIR/said" 2>&1 & restart=$!
while kill -0 $restart 2>/dev/null; do withdraw "after $(tail -n 1 "$DIR/said")"; done
wait $restart || bad "$(tail -n 3 "$DIR/said")"; withdraw afterwards
exit $FAILED
