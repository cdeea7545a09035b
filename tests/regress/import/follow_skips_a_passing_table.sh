#!/bin/bash
# Bug: K6
# State: open
# K6. Promised: `import --follow` applies the source's transactions whole (P121).
# While nothing follows, the source moves a row to a new table, moves it back, and drops that table. A reader of the copy can find the row nowhere.
# A lock holds the copy up in between, so that the reader need not be quick.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0; COPY=${OLTP%/*}/shop
q "$SOURCE/postgres" -c "CREATE DATABASE shop" &&
    q "$SOURCE/shop" -c "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE TABLE filler (LIKE t INCLUDING ALL); CREATE TABLE last (LIKE t INCLUDING ALL)" &&
    follow shop && kill $FOLLOWER || exit 2; wait $FOLLOWER
{ echo "BEGIN; CREATE TABLE aside AS TABLE t; DELETE FROM t; COMMIT;"
  for i in {1..300}; do echo "INSERT INTO filler SELECT generate_series(${i}000, ${i}999);"; done
  echo "BEGIN; INSERT INTO last VALUES (1); INSERT INTO t TABLE aside; DROP TABLE aside; COMMIT;"; } | q "$SOURCE/shop" || exit 2
coproc LOCKER { q "$COPY"; }; echo "BEGIN; LOCK last; SELECT 1;" >&"${LOCKER[1]}"; read -r <&"${LOCKER[0]}"
"$BIN" import --follow "$SOURCE/shop" --dir "$DIR/c" & FOLLOWER=$!
until [ "$(q "$COPY" -c "SELECT count(*) FROM pg_locks WHERE relation = 'last'::regclass AND NOT granted")" = 1 ]; do [ $SECONDS -lt 95 ] || exit 2; sleep 0.2; done
[ "$(q "$COPY" -c "TABLE t" -c "TABLE aside" 2>/dev/null)" = 1 ] || bad "the copy has half of a transaction: the row is in neither table"
exit $FAILED
