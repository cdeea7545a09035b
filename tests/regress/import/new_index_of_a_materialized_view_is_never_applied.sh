#!/bin/bash
# Bug: B771
# State: open
# CI: no, since it waits for minutes to show the bug
# Promised: under `import --follow`, "new partitions, indexes and nullable columns with no default are applied". Any other change stops it (P123).
# What happens: a new index on a materialized view is neither applied nor does it stop the command. That starts over every few seconds, for good,
# and reports no position any more. `cutover` then fails, with the writers stopped. The control: a new index on the view's table.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
move() { q $SOURCE/postgres -c "CREATE DATABASE $1" -c "\\c $1" -c "CREATE TABLE sale (id int PRIMARY KEY, day date); INSERT INTO sale VALUES (1, '2026-01-01');
        CREATE MATERIALIZED VIEW daily AS SELECT day, count(*) FROM sale GROUP BY day" && follow $1 || exit 2
    q $SOURCE/$1 -c "CREATE UNIQUE INDEX by_day ON $2 (day)" || exit 2
    local end=$((SECONDS + 45))
    until [ -n "$(q "${OLTP%/*}/$1" -c "SELECT to_regclass('by_day')")" ] || [ $SECONDS -gt $end ]; do sleep 0.5; done
    tm cutover $SOURCE/$1 >"$DIR/cutover.log" 2>&1 && [ -n "$(q "${OLTP%/*}/$1" -c "SELECT to_regclass('by_day')")" ]; }
move control sale || { cat "$DIR/follow.log" "$DIR/cutover.log"; exit 2; }
move shop daily || { bad "the index is not applied. The cutover says: $(tail -n 1 "$DIR/cutover.log" | cut -c 1-300)"; tail -n 4 "$DIR/follow.log" | cut -c 1-200; }
exit $FAILED
