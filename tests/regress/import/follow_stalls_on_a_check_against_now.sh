#!/usr/bin/env bash
# Bug: C48
# State: mended
# Promised: `import --follow` "copies it, then keeps up", and names whatever is in the way before it begins (P121, P123).
# With CHECK (made <= now()), it applies nothing for as long as the source is written. A batch is one transaction of the copy,
# so its now() is earlier than the rows that join it later. Each batch fails, and each retry runs into new rows again.
# A refusal before the move begins would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up; echo "INSERT INTO booking DEFAULT VALUES" >"$DIR/load.sql"
move() { local db=$1
    q $SOURCE/postgres -c "CREATE DATABASE $db" &&
        q $SOURCE/$db -c "CREATE TABLE booking (id serial PRIMARY KEY, made timestamptz DEFAULT now() CHECK (made <= $2))" || exit 2
    follow $db || { [ $db = shop ] && grep -q booking "$DIR/follow.log" && exit 0; exit 2; }
    "$PGBIN/pgbench" -n -f "$DIR/load.sql" -R 100 -T 15 $SOURCE/$db >/dev/null || exit 2
    OURS=$(q "${OLTP%/*}/$db" -c "SELECT count(*) FROM booking"); FAILURES=$(grep -c 'violates check' "$DIR/follow.log")
    echo "$db: the source has $(q $SOURCE/$db -c "SELECT count(*) FROM booking") rows, the copy $OURS, and $FAILURES batches failed"
    kill $FOLLOWER; wait $FOLLOWER; }
move control "now() + '1 day'"; [ "$OURS" -gt 0 ] && [ "$FAILURES" = 0 ] || exit 2
move shop "now()"
[ "$FAILURES" -lt 3 ] || [ "$OURS" -gt 1000 ] || bad "the copy does not keep up: $(grep -m 1 'violates check' "$DIR/follow.log")"
exit $FAILED
