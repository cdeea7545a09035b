#!/bin/bash
# Bug: B32
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# B32. The store answers every read of one file of Iceberg's metadata with an error, as for a bad sector. The cut has all that is needed
# to write it anew. But `verify` exits 0, and `checkpoint --compact` never returns. CONTROL=1: the file is damaged, and can be read.
up
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 AS n" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
file=$(find "$(st "s['store']['dir']")/lake/tables" -name '*.json' | sort | tail -n 1); [ -f "$file" ] || exit 2
if [ -n "${CONTROL:-}" ]; then printf x | dd of="$file" conv=notrunc status=none; else ln -sf "$(basename "$file")" "$DIR/loop"; mv -T "$DIR/loop" "$file"; fi
! tm verify || bad "verify passes"
{ sleep 40; problems; } &
timeout 45 "$BIN" checkpoint --compact --dir "$DIR/c"; [ $? != 124 ] || bad "checkpoint --compact has not returned after 45 s"
wait; rm -f "$file"
exit $FAILED
