#!/bin/bash
# Bug: L78
# State: mended
# Promised: one safekeeper's disk may "lose writes that it had confirmed", and a stale primary's writes never become visible.
# safekeeper-1 alone has a dead primary's last commit, and cuts it off for the next term. Its disk then loses its writes to the segment
# and to "control", and keeps those to "progress". It serves the dead records, up to the position that the new term has committed.
# Control: the disk loses "progress" too.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../lib/dead_tail.bash"

# Takes the files that go back. Sets GOT.
trial() { new_cluster; stop pageserver-2
    dead_tail "BEGIN; INSERT INTO t VALUES ('stale'); COMMIT; CREATE TABLE more AS SELECT generate_series(1, 20000)"
    X=$(ask "$OLTP" -c "INSERT INTO t VALUES ('second')" -c "SELECT pg_current_wal_lsn()") || exit 2
    ask "$OLTP" -c "INSERT INTO t SELECT 'second' FROM generate_series(1, 100)" || exit 2
    start safekeeper-1; within 30 "$IS_LEVEL" || exit 2; sleep 0.5
    stop safekeeper-1; lose "$@"; start safekeeper-1

    # A reader begins with any safekeeper. This pause makes it the first.
    local sound; read -ra sound < <(st "*n['safekeeper-2']['pids'], *n['safekeeper-3']['pids']")
    kill -STOP "${sound[@]}"; start pageserver-2 & sleep 3; kill -CONT "${sound[@]}"; wait $!
    stop pageserver-1; GOT=$(notes_at "$X"); }
trial wal control progress; [ "$GOT" = "first second" ] || { echo "the control failed: $GOT"; exit 2; }
trial wal control; [ "$GOT" = "first second" ] || bad "the commits up to $X are 'first second', and rows-at gives '$GOT'"
exit $FAILED
