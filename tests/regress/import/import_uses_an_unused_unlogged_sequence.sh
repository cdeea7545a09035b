#!/bin/bash
# Bug: B267
# State: open
# Promised: planned stops are refused while an unlogged table has rows or an unlogged sequence was used (limits.md; P156), and else work (P79).
# Happens: `import` calls setval on every sequence, also one that stands at its start. So after importing an empty unlogged table with
# a serial column, `handover`, `restart` and `down` refuse, though nobody has used it and nothing could be lost.
# Control: the same table, made in the cluster.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up; table="CREATE UNLOGGED TABLE staging (id serial PRIMARY KEY)"
q "$OLTP" -c "$table" && tm handover || exit 2
q "$SOURCE/postgres" -c "CREATE DATABASE shop" && q "$SOURCE/shop" -c "$table" && tm import "$SOURCE/shop" || exit 2
[ "$(q "${OLTP%/*}/shop" -c "SELECT last_value, is_called FROM staging_id_seq")" = "1|f" ] || exit 2
tm handover 2>"$DIR/told" && exit 0
grep "unlogged sequences have been used" "$DIR/told" || exit 2
bad "a handover is refused for a sequence that nobody has used"
exit $FAILED
