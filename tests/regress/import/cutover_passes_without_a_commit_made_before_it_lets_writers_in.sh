#!/bin/bash
# Bug: L706
# State: mended
# Promised: when `cutover` prints `Writers may now use`, the copy has all of the source's commits. If it fails before that, the copy stays read-only,
# and the writers can return to the source (P124, P414).
# What happens: after its last look at the source, `cutover` waits up to 10 s for the copy's readers. A job that was left at the source commits then.
# 1. It adds the next partition and fills it. That is in no slot, and the schema is not looked at again: `cutover` says that the two are equal,
#    exits 0 and drops the slot, and the rows are missing.
# 2. It inserts a row (K617). Writers are let in without it, and every `cutover` then fails.
# The control: the same commits a moment earlier, when the copy gets them or `cutover` refuses.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
until_true() { for _ in {1..600}; do [ "$(q "$1" -c "$2")" = t ] && return; sleep 0.1; done; return 1; }
# Prints the cutover's status, whether it let writers in, and the rows of both sides.
move() { local copy=${OLTP%/*}/$1 cutover
    q $SOURCE/postgres -c "CREATE DATABASE $1" -c "\\c $1" -c "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE event_0 PARTITION OF event FOR VALUES FROM (0) TO (10); INSERT INTO event VALUES (1)" && follow $1 || exit 2
    kill $FOLLOWER; wait $FOLLOWER
    [ $2 = late ] || q $SOURCE/$1 -c "$3" || exit 2
    if [ $2 = late ]; then q "$copy" -c "BEGIN; SELECT count(*) FROM event; SELECT pg_sleep(100)" >/dev/null 2>&1 & fi
    tm cutover $SOURCE/$1 >"$DIR/$1.log" 2>&1 & cutover=$!
    if [ $2 = late ]; then
        until_true "$copy" "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock'" && q $SOURCE/$1 -c "$3" || exit 2
        ! grep -q '^Writers may' "$DIR/$1.log" || exit 2
        q "$copy" -c "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'" >/dev/null; fi
    wait $cutover; STATUS=$?; THEIRS=$(q $SOURCE/$1 -c "SELECT count(*) FROM event"); OURS=$(q "$copy" -c "SELECT count(*) FROM event")
    ! grep -q '^Writers may now use' "$DIR/$1.log" || [ "$OURS" = "$THEIRS" ]; }
PARTITION="CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (10) TO (20); INSERT INTO event VALUES (11), (12)"
move control early "$PARTITION" && [ $STATUS = 0 ] || { cat "$DIR/control.log"; exit 2; }
move partition late "$PARTITION" || bad "cutover ended with $STATUS, and the copy has $OURS of $THEIRS rows: $(grep -E 'equals|error' "$DIR/partition.log")"
move one_row late "INSERT INTO event VALUES (2)" || bad "writers were let in with $OURS of $THEIRS rows: $(tail -n 1 "$DIR/one_row.log" | cut -c 1-300)"
exit $FAILED
