#!/usr/bin/env bash
# Bug: C48
# State: mended
# Promised: `import --follow` names whatever is in the way before it begins, and then applies the source's transactions (P121, P123).
# It takes a table whose key has a domain over an enum. The first UPDATE or DELETE there fails with "operator does not exist",
# for good, and no later change of any table is applied. A refusal before the first copy would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
move() { rm -f "$DIR/follow.log"; local db=$1
    q $SOURCE/postgres -c "CREATE DATABASE $db" && q $SOURCE/$db -c "CREATE TYPE size AS ENUM ('small', 'large'); CREATE DOMAIN crate AS size;
        CREATE TABLE price (size $2 PRIMARY KEY, cents int); INSERT INTO price VALUES ('small', 1)" || exit 2
    follow $db || { [ $db != control ]; return; }
    q $SOURCE/$db -c "UPDATE price SET cents = 2" || exit 2
    for _ in {1..30}; do [ "$(q "${OLTP%/*}/$db" -c "SELECT cents FROM price")" = 2 ] && { kill $FOLLOWER; return 0; }; sleep 0.5; done; return 1; }
move control size || exit 2
move shop crate || bad "the price is still 1, expected 2: $(grep -m 1 'Trying again' "$DIR/follow.log")"
exit $FAILED
