#!/usr/bin/env bash
# Bug: B176
# State: mended
# CI: no
# Promised: `import --follow` ends with 0 and "The copy has been cut over." once `cutover` has let writers in, and the source
# then keeps no slot (P124, P125).
# It says so too when the copy is dropped and an empty database is made in its place, which is how a move with --database
# is begun anew. Nobody has cut over, the database is empty, and the source keeps two slots, and so all its WAL.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
q $SOURCE/postgres -c "CREATE DATABASE shop" && q $SOURCE/shop -c "CREATE TABLE booking (id int PRIMARY KEY); INSERT INTO booking VALUES (1)" &&
    q "$OLTP" -c "CREATE DATABASE prod" && follow shop --database prod || exit 2
sleep 2; q "$OLTP" -c "DROP DATABASE prod WITH (FORCE)" || exit 2
q $SOURCE/shop -c "INSERT INTO booking VALUES (2)"; sleep 5
grep -q 'cut over\.$' "$DIR/follow.log" && exit 2; echo "control: with the copy only dropped, it says: $(tail -n 1 "$DIR/follow.log")"
q "$OLTP" -c "CREATE DATABASE prod" || exit 2
for _ in {1..100}; do kill -0 $FOLLOWER 2>/dev/null || break; sleep 0.2; done
if grep -q 'has been cut over' "$DIR/follow.log"; then wait $FOLLOWER
    bad "it exits $? with \"$(tail -n 1 "$DIR/follow.log")\" The database has $(q "${OLTP%/*}/prod" -c "SELECT count(*) FROM pg_stat_user_tables")" \
        "tables, and the source keeps $(q $SOURCE/shop -c "SELECT count(*) FROM pg_replication_slots") slots"
fi
exit $FAILED
