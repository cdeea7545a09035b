#!/usr/bin/env bash
# Bug: C48
# State: mended
# Promised: until the cutover both endpoints answer queries, and `cutover` waits up to 10 s for a reader's lock (P122, P209, import's LIMITS.md).
# An ordinary reader is idle in a transaction on the copy, as psycopg leaves one after a SELECT. The source truncates that table.
# `--follow` waits for the lock with no limit and no word. No change of any table is applied, every other reader of the table
# queues behind it, and `cutover` fails after 30 s or more, with the writers stopped, and blames "another command".
# It passes if the changes go on, or either command names the lock.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up; role
move() { rm -f "$DIR/follow.log"; local db=$1 began
    q $SOURCE/postgres -c "CREATE DATABASE $db" && q $SOURCE/$db -c "CREATE TABLE rate (id int PRIMARY KEY); CREATE TABLE booking (id int PRIMARY KEY);
        GRANT SELECT ON rate, booking TO PUBLIC" && follow $db || exit 2
    exec 7> >(q "${U_OLTP%/*}/$db" >"$DIR/$db.read"); echo "BEGIN; SELECT count(*) FROM rate; $2" >&7
    timeout 20 sh -c "until [ -s '$DIR/$db.read' ]; do sleep 0.1; done" || exit 2
    q $SOURCE/$db -c "TRUNCATE rate" -c "INSERT INTO booking VALUES (1)" || exit 2; sleep 3
    READ=$(q "${U_OLTP%/*}/$db" -c "SET statement_timeout = '15s'" -c "SELECT count(*) FROM rate" 2>&1 | head -n 1)
    began=$SECONDS; timeout 70 "$BIN" cutover $SOURCE/$db --dir "$DIR/c" >"$DIR/told" 2>&1; CUT=$?
    echo "$db: another reader gets: $READ. cutover exits $CUT after $((SECONDS - began)) s: $(tail -n 1 "$DIR/told")"
    echo "$db: --follow last said: $(tail -n 1 "$DIR/follow.log")"; exec 7>&-; }
move control "COMMIT;"; [ "$READ $CUT" = "0 0" ] || exit 2
move shop ""
[ $CUT = 0 ] || grep -qiw lock "$DIR/told" "$DIR/follow.log" || bad "nothing is applied, and neither command names the lock"
exit $FAILED
