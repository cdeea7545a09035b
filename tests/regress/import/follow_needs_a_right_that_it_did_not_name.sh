#!/usr/bin/env bash
# Bug: C48
# State: mended
# Promised: `import --follow` names whatever is in the way before it begins (P123).
# It applies a change as the table's owner, with a cast that names each column's type. If that type is in a schema on which the
# owner has no USAGE, as when extensions are kept in their own, the first copy passes, and then no change can be applied.
# The owner's own INSERT at the source needs no such right. A refusal before the move begins would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up; q $SOURCE/postgres -c "CREATE ROLE app" || exit 2
move() { local db=$1
    q $SOURCE/postgres -c "CREATE DATABASE $db" && q $SOURCE/$db -c "CREATE SCHEMA ext; CREATE EXTENSION citext SCHEMA ext; $2
        CREATE TABLE customer (id int PRIMARY KEY, email ext.citext); ALTER TABLE customer OWNER TO app" || exit 2
    follow $db || { [ $db = shop ] && grep -q customer "$DIR/follow.log" && exit 0; exit 2; }
    q $SOURCE/$db -c "SET ROLE app; INSERT INTO customer VALUES (1, 'a@example.com')" || exit 2
    for _ in {1..50}; do [ -n "$(q "${OLTP%/*}/$db" -c "TABLE customer")" ] && return; sleep 0.3; done; return 1; }
move control "GRANT USAGE ON SCHEMA ext TO app;" || exit 2; kill $FOLLOWER; wait $FOLLOWER
move shop "" || bad "the row does not arrive: $(grep -m 1 ERROR "$DIR/follow.log")"
exit $FAILED
