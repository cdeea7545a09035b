#!/usr/bin/env bash
# Bug: W125
# State: mended
# Promised: the copy answers queries while it follows, and they are right.
# One label takes another's name, a row is written, and the names are put back. The stream has the name of that moment.
# Stopping passes. In the control only one label is renamed and put back, and following must go on.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
rename() { echo "ALTER TYPE tier RENAME VALUE '$1' TO '$2';"; }
INSERT="INSERT INTO account VALUES (1, enum_first(NULL::tier));"
move() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" &&
    q "$SOURCE/$1" -c "CREATE TYPE tier AS ENUM ('basic', 'plus'); CREATE TABLE account (id int PRIMARY KEY, tier tier)" &&
    follow "$1" && q "$SOURCE/$1" -c "$2" || exit 2
    until SEEN=$(q "${OLTP%/*}/$1" -c "SELECT tier FROM account"); [ -n "$SEEN" ] || ! kill -0 "$FOLLOWER" 2>/dev/null; do sleep 0.2; done; }
move control "$(rename plus pro) $(rename pro plus) $INSERT"; [ "$SEEN" = basic ] || exit 2; kill "$FOLLOWER"
move shop "$(rename plus pro) $(rename basic plus) $INSERT $(rename plus basic) $(rename pro plus)"
[ "$SEEN" = basic ] || grep "enum's labels" "$DIR/follow.log" || bad "the copy has '$SEEN' for 'basic'"
exit $FAILED
