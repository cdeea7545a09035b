#!/usr/bin/env bash
# Bug: L50
# State: mended
# Promised: `import --follow` applies the source's transactions unchanged, and when `cutover` prints "Writers may now use",
# the copy has all of the source's commits (P121, P124).
# A TRUNCATE is applied with CASCADE. PostgreSQL 18 lets a table be truncated alone if the foreign keys to it are NOT ENFORCED,
# but CASCADE still follows those. So reloading a small lookup table empties, in the copy, every table that refers to it.
# Writers are let in on the empty table. A refusal before the move begins would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 18; up --postgres 18
move() { local db=$1
    q $SOURCE/postgres -c "CREATE DATABASE $db" && q $SOURCE/$db <<<"
        CREATE TABLE port (code text PRIMARY KEY); INSERT INTO port VALUES ('ANR'), ('PUS');
        CREATE TABLE booking (id int PRIMARY KEY, port text REFERENCES port NOT ENFORCED);
        INSERT INTO booking SELECT g, 'ANR' FROM generate_series(1, 1000) g" || exit 2
    follow $db || { grep -qi 'enforced' "$DIR/follow.log" && exit 0; exit 2; }
    q $SOURCE/$db -c "BEGIN; $2 port; INSERT INTO port VALUES ('ANR'), ('PUS'), ('IZM'); COMMIT" || exit 2
    tm cutover $SOURCE/$db >"$DIR/told" 2>&1; echo "$db: cutover exits $?"; sed 's/^/    /' "$DIR/told"
    THEIRS=$(q $SOURCE/$db -c "SELECT count(*) FROM booking"); OURS=$(q "${OLTP%/*}/$db" -c "SELECT count(*) FROM booking")
    echo "$db: the source has $THEIRS bookings, and the copy $OURS"; }
move control "DELETE FROM"; [ "$THEIRS $OURS" = "1000 1000" ] || exit 2
move shop TRUNCATE; [ "$THEIRS" = 1000 ] || exit 2
[ "$OURS" = 1000 ] || bad "the copy has $OURS bookings of 1000, though none was deleted at the source"
exit $FAILED
