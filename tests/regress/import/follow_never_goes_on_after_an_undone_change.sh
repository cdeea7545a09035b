#!/usr/bin/env bash
# Bug: C48
# State: mended
# Promised: a change of the source's schema stops `import --follow`, and it goes on once that is undone, unless a column changed (P123).
# If a row was written meanwhile that the old schema refuses, it never goes on, and retries as if the fault would pass. `cutover`
# does not say that the copy must be made anew either. Two cases: an enum's label that is renamed and renamed back,
# and one transaction that drops a unique index, loads, removes the duplicates and makes the index again.
# Applying the rows would pass, and so would stopping with the word that the schema has changed.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
move() { rm -f "$DIR/follow.log"; local db=$1; shift
    q $SOURCE/postgres -c "CREATE DATABASE $db" && q $SOURCE/$db -c "CREATE TYPE state AS ENUM ('new', 'paid');
        CREATE TABLE booking (id int PRIMARY KEY, code text, state state DEFAULT 'new'); CREATE UNIQUE INDEX one ON booking (code)" && follow $db || exit 2
    sleep 2; q $SOURCE/$db "$@" || exit 2
    for _ in {1..30}; do [ "$(q "${OLTP%/*}/$db" -c "TABLE booking")" = "1|a|new" ] && { kill $FOLLOWER; return 0; }; sleep 0.5; done
    kill $FOLLOWER 2>/dev/null; grep -q 'schema has changed' "$DIR/follow.log"; }
said() { grep -m 1 -A 1 'Trying again' "$DIR/follow.log" | cut -c 1-250; }
move control -c "BEGIN; DROP INDEX one; INSERT INTO booking VALUES (1, 'a'); CREATE UNIQUE INDEX one ON booking (code);
    ALTER TYPE state RENAME VALUE 'new' TO 'open'; ALTER TYPE state RENAME VALUE 'open' TO 'new'; COMMIT" || exit 2
move label -c "ALTER TYPE state RENAME VALUE 'new' TO 'open'" -c "INSERT INTO booking VALUES (1, 'a')" -c "ALTER TYPE state RENAME VALUE 'open' TO 'new'" ||
    bad "after a label was renamed back, the copy has 0 rows of 1: $(said)"
move reload -c "BEGIN; DROP INDEX one; INSERT INTO booking VALUES (1, 'a'), (2, 'a'); DELETE FROM booking WHERE id = 2;
    CREATE UNIQUE INDEX one ON booking (code); COMMIT" || bad "after the index was made again, the copy has 0 rows of 1: $(said)"
exit $FAILED
