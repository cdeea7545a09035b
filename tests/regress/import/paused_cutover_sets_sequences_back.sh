#!/usr/bin/env bash
# Bug: W124
# State: mended
# Promised: once `cutover` has printed "Writers may now use", the copy is theirs, and a sequence gives no value twice (P124).
# A `cutover` that was paused, and wakes after another has let writers in but not yet ended, sets every sequence back to
# the source's value. It does not look whether the copy is cut over. The writers then get the same ids again.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
# Starts a cutover, and pauses it when it says those words. Sets PAUSED.
pause_at() { "$BIN" cutover $SOURCE/$1 --dir "$DIR/c" >"$DIR/$2" 2>&1 & PAUSED=$!
    until grep -q "^$2" "$DIR/$2"; do kill -0 $PAUSED || grep -q "^$2" "$DIR/$2" || exit 2; done; kill -STOP $PAUSED; }
move() { local db=$1 copy=${OLTP%/*}/$1 first second
    q $SOURCE/postgres -c "CREATE DATABASE $db" && q $SOURCE/$db -c "CREATE TABLE invoice (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), number serial);
        INSERT INTO invoice SELECT FROM generate_series(1, 50000)" && follow $db || exit 2
    rm -f "$DIR/Applying" "$DIR/Writers"; touch "$DIR/Applying" "$DIR/Writers"
    pause_at $db Applying; first=$PAUSED
    # It has little left to do by then, and may end before the pause. Such a round does not count.
    pause_at $db Writers; second=$PAUSED
    BEFORE=$(q $copy -c "INSERT INTO invoice DEFAULT VALUES RETURNING number") || exit 2
    [ "$(ps -o state= -p $second)" != T ] || COUNTED=$((COUNTED + 1))
    kill -$2 $first; timeout 40 tail --pid $first -f /dev/null; kill -CONT $second; wait $second; local code=$?
    AFTER=$(q $copy -c "INSERT INTO invoice DEFAULT VALUES RETURNING number") || exit 2
    echo "$db: the invoices get $BEFORE and $AFTER. The second cutover exits $code, and the first said: $(tail -n 1 "$DIR/Applying")"; }
COUNTED=0; move control KILL; COUNTED=0; [ "$AFTER" -gt "$BEFORE" ] || exit 2
# It wakes to two things at once, and picks one by chance.
for round in {1..32}; do move shop$round CONT
    [ "$AFTER" -gt "$BEFORE" ] || { bad "two committed invoices have the number $AFTER"; exit 1; }
    [ $COUNTED -lt 8 ] || break; done
[ $COUNTED = 8 ] || exit 2
exit $FAILED
