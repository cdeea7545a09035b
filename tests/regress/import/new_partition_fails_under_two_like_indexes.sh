#!/bin/bash
# Bug: B771
# State: open
# Race: it depends on the order in which the first copy made the indexes
# Promised: under `import --follow`, "new partitions ... are applied" (P123, P412).
# What happens: a new partition is attached in the copy with its indexes, and PostgreSQL then pairs those with the parent's by itself, ignoring
# DESC and which is the primary key. If the parent has two indexes on the same columns, the pairs can differ from the source's. The batch then
# fails each time, nothing more is applied, and no `cutover` succeeds. The control: the second index is on another column.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
move() { q $SOURCE/postgres -c "CREATE DATABASE $1" -c "\\c $1" -c "CREATE TABLE event (id int, day int, kind int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
        CREATE TABLE event_0 PARTITION OF event FOR VALUES FROM (0) TO (10); $2" && follow $1 || exit 2
    q $SOURCE/$1 -c "CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (10) TO (20)" -c "INSERT INTO event VALUES (1, 15, 0)" || exit 2
    local end=$((SECONDS + 25))
    until [ "$(q "${OLTP%/*}/$1" -c "SELECT count(*) FROM event")" = 1 ]; do [ $SECONDS -lt $end ] && kill -0 $FOLLOWER 2>/dev/null || { kill $FOLLOWER 2>/dev/null; return 1; }; sleep 0.5; done
    tm cutover $SOURCE/$1 >>"$DIR/follow.log" 2>&1; }
said() { grep -m 1 -o 'ERROR.*' "$DIR/follow.log" | cut -c 1-200; }
move control "CREATE INDEX by_day ON event (day); CREATE INDEX newest ON event (kind DESC)" || { cat "$DIR/follow.log"; exit 2; }
move one "CREATE INDEX newest ON event (day DESC); CREATE INDEX oldest ON event (day)" &&
    move other "CREATE INDEX oldest ON event (day); CREATE INDEX newest ON event (day DESC)" || bad "with (day) and (day DESC), the partition never comes: $(said)"
move twice "ALTER TABLE event ADD CONSTRAINT a_key UNIQUE (id, day); CREATE UNIQUE INDEX for_upserts ON event (id, day)" || bad "with a unique index like the key, the partition never comes: $(said)"
exit $FAILED
