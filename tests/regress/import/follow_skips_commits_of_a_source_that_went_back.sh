#!/usr/bin/env bash
# Bug: L59
# State: mended
# Promised: `import --follow` applies each of the source's transactions once, and when `cutover` lets writers in, the copy has them all (P121, P124).
# The source is put back from a snapshot of its disk, slot and all, to undo a mistaken DELETE. The copy is now ahead of the source's WAL.
# `--follow` takes that for being up to date, and skips the source's new commits. `cutover` lets writers in. Stopping before that would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
move() { rm -f "$DIR/follow.log"; local db=$1 rows="SELECT count(*) FILTER (WHERE id <= 5000), count(*) FILTER (WHERE id > 5000) FROM booking"
    q $SOURCE/postgres -c "CREATE DATABASE $db" && q $SOURCE/$db -c "CREATE TABLE booking (id int PRIMARY KEY); INSERT INTO booking SELECT generate_series(1, 5000)" &&
        follow $db && ctl pg stop && cp -a "$DIR/pg" "$DIR/snapshot-$db" && ctl pg start && q $SOURCE/$db -c "DELETE FROM booking" || exit 2
    for i in {1..61}; do [ "$(q "${OLTP%/*}/$db" -c "$rows")" = "0|0" ] && break; sleep 0.3; ((i < 61)) || exit 2; done
    ctl pg stop || exit 2; [ $db = control ] || { rm -r "$DIR/pg"; mv "$DIR/snapshot-$db" "$DIR/pg"; }
    ctl pg start && q $SOURCE/$db -c "INSERT INTO booking SELECT generate_series(5001, 5010)" || exit 2
    [ $db = control ] || { sleep 14; echo "--follow says: $(tail -n 1 "$DIR/follow.log")"; }
    timeout 60 "$BIN" cutover $SOURCE/$db --dir "$DIR/c" >"$DIR/told" 2>&1; echo "$db: cutover exits $?"; sed 's/^/    /' "$DIR/told"
    THEIRS=$(q $SOURCE/$db -c "$rows") && OURS=$(q "${OLTP%/*}/$db" -c "$rows") || exit 2; }
move control; [ "$OURS $THEIRS" = "0|10 0|10" ] || exit 2
move shop; [ "$OURS" = "$THEIRS" ] || ! grep -q 'Writers may now' "$DIR/told" || bad "writers are let in on $OURS old and new rows, and the source has $THEIRS"
exit $FAILED
