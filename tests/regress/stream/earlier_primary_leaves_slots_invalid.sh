#!/bin/bash
# State: mended
# CI: no
# Needs: release e56d42f9
# That release knows nothing of slots. A term that its primary leads must leave them invalid, and not with a gap.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/slots.sh"
as_old() { crash "$1"; sed -i '/wal_level/d' "$DIR/c/config/$1.toml"; BIN=$(realpath "${OLD:?}") launch "$1"; }
small_up --set wal_level=logical; must "CREATE TABLE t (n int)"
slot s; must "INSERT INTO t VALUES (1)"
NEW=$(leader); OTHER=primary-$((3 - ${NEW#*-})); as_old "$OTHER"; crash "$NEW"
eventually "the old primary leads" replica ask "SHOW wal_level"; must "INSERT INTO t VALUES (2)"
WAIT=120 start "$NEW"; crash "$OTHER"; eventually "the new one leads again" logical ask "SHOW wal_level"
fails "the slot is invalid" "copy the tables anew" sql "SELECT pg_logical_slot_peek_changes('s', NULL, NULL)"
exit $FAILED
