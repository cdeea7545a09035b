#!/bin/bash
# Bug: B771
# State: open
# Promised: under `import --follow`, new partitions are applied. After another change of the schema it goes on once that is undone,
# unless a column changed (P123).
# What happens: the usual way to add a partition whose rows are in the default one is to detach that, move the rows, and attach it again, in one
# transaction. No column changes, and the dump differs only by the new partition. But the command stops, now and each time that it is run again,
# and the whole copy must be made anew. The control: the rows are moved without detaching.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
move() { q $SOURCE/postgres -c "CREATE DATABASE $1" -c "\\c $1" -c "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE event_rest PARTITION OF event DEFAULT; INSERT INTO event VALUES (1), (2)" && follow $1 || exit 2
    q $SOURCE/$1 -c "$2" || exit 2
    for _ in 1 2; do tm cutover $SOURCE/$1 >"$DIR/cutover.log" 2>&1 && break; done
    [ "$(q "${OLTP%/*}/$1" -c "SELECT count(*) FROM event_0" 2>/dev/null)" = 2 ]; }
move control "CREATE TABLE event_0 (LIKE event); INSERT INTO event_0 TABLE event_rest; DELETE FROM event_rest;
    ALTER TABLE event ATTACH PARTITION event_0 FOR VALUES FROM (0) TO (10)" || { cat "$DIR/cutover.log"; exit 2; }
move shop "ALTER TABLE event DETACH PARTITION event_rest; CREATE TABLE event_0 PARTITION OF event FOR VALUES FROM (0) TO (10);
    INSERT INTO event TABLE event_rest; DELETE FROM event_rest; ALTER TABLE event ATTACH PARTITION event_rest DEFAULT" || bad "$(tail -n 1 "$DIR/cutover.log" | cut -c 1-200)"
exit $FAILED
