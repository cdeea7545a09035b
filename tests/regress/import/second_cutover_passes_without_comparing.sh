#!/bin/bash
# Bug: L58
# State: mended
# K7. Promised: `cutover` compares every row, and interrupting a command and running it again is safe (P124, P163).
# A forgotten writer commits at the source just after the cutover. An undisturbed `cutover` fails for that, which is the control.
# One that is interrupted and run again compares nothing, exits 0, and drops the slot that still had that commit.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; stock
begin() { q $SOURCE/postgres -c "CREATE DATABASE $1" && q $SOURCE/$1 -c "CREATE TABLE sale (id int PRIMARY KEY); INSERT INTO sale SELECT generate_series(1, 500000)" && follow $1 || exit 2
    mkfifo "$DIR/$1"; "$BIN" cutover $SOURCE/$1 --dir "$DIR/c" 1<>"$DIR/$1" 2>&1 & CUTOVER=$!
    timeout 100 grep -q '^Writers may now' "$DIR/$1" && kill -STOP $CUTOVER && q $SOURCE/$1 -c "INSERT INTO sale VALUES (0)" || exit 2; }
begin control; kill -CONT $CUTOVER; wait $CUTOVER && exit 2
begin shop; kill -KILL $CUTOVER; wait $CUTOVER 2>/dev/null
tm cutover $SOURCE/shop && bad "it exits 0; the source has $(ask $SOURCE/shop "SELECT count(*) FROM sale") rows, and the copy $(ask $COPY/shop "SELECT count(*) FROM sale")"
exit $FAILED
