#!/usr/bin/env bash
# Bug: L60
# State: mended
# Needs: release 7f11d97
# Promised: `restart` refuses to end unlogged rows without --discard-unlogged (P156).
# Rows enter an unlogged table just after `restart` has begun. Within one release it refuses at the leader's turn, and they stay.
# In an upgrade the old leader gives way by itself, they are gone, and `restart` exits 0. OLD is the program of 7f11d97 or a6a0212.
. "$(dirname "$0")/../lib.sh"
[ -x "${OLD:-}" ] || exit 2
try() { BIN=$1 up; q "$OLTP" -c "CREATE UNLOGGED TABLE cart (id int)" || exit 2
    timeout 120 "$BIN" restart --dir "$DIR/c" >"$DIR/said" 2>&1 & local restart=$!
    timeout 60 sh -c "until grep -qs '^Started' '$DIR/said'; do sleep 0.02; done" && q "$OLTP" -c "INSERT INTO cart SELECT generate_series(1, 1000)" || exit 2
    echo "the rows came after: $(tail -n 1 "$DIR/said")"; wait $restart; echo "restart exits $?: $(tail -n 3 "$DIR/said")"; sleep 6
    ROWS=$(q "$OLTP" -c "SELECT count(*) FROM cart") || exit 2; tm down --now >/dev/null 2>&1; rm -r "$DIR/c" "$DIR/said"; }
try "$BIN"; [ $ROWS = 1000 ] || exit 2
try "$OLD"; [ $ROWS = 1000 ] || bad "the unlogged table has $ROWS rows of 1000, and nobody gave --discard-unlogged"
exit $FAILED
