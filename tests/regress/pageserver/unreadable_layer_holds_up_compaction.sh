#!/bin/bash
# Bug: B48
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# B48. The store answers every read of one layer with an error, as for a bad sector. Both replicas have the layer, and could write it again.
# But `checkpoint --compact` never returns. DATA=1: it is a table's data file. CONTROL=1: the object is damaged, and can be read.
up
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) AS n" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
bucket=$(st "s['store']['dir']")
if [ -n "${DATA:-}" ]; then file=$(find "$bucket/lake/tables" -name '*.parquet' | xargs ls -t | head -n 1)
else file=$(find "$bucket/pages" -name '*changes*' -type f | xargs ls -t | head -n 1); fi
[ -f "$file" ] || exit 2
if [ -n "${CONTROL:-}" ]; then printf xxxx | dd of="$file" seek=40 bs=1 conv=notrunc status=none; else ln -sf "$(basename "$file")" "$DIR/loop"; mv -T "$DIR/loop" "$file"; fi
{ sleep 40; problems; } &
timeout 45 "$BIN" checkpoint --compact --dir "$DIR/c"; [ $? != 124 ] || bad "checkpoint --compact has not returned after 45 s"
wait; tm down --now >/dev/null 2>&1
exit $FAILED
