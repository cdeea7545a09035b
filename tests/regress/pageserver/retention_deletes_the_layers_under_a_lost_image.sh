#!/bin/bash
# Bug: L6
# State: mended
. "$(dirname "$0")/../lib.sh"
# retention/README.md: nothing is deleted while it is still needed. A table's new image is lost, and no replica has it cached. The change
# layers that it was made from are still in the bucket and in the manifest, but no read falls back on them. Retention then deletes them,
# while the status names the lost image, and so turns a loss that could be mended into one that cannot. CONTROL=1 loses nothing.
up --cut-interval 1s --lake-grace 1s
BUCKET=$(st "s['store']['dir']")
q "$OLTP" -c "CREATE TABLE t AS SELECT g AS id, md5(g::text) AS v FROM generate_series(1, 100000) g" && BEFORE=$(tm checkpoint 2>/dev/null) || exit 2
q "$OLTP" -c "CREATE TABLE other (id int)" && tm checkpoint --compact >/dev/null 2>&1 && tm down 2>/dev/null || exit 2
[ -n "${CONTROL:-}" ] || rm "$BUCKET"/lake/tables/*/*/data/*-image.parquet || exit 2
rm -r "$DIR"/c/nodes/{pageserver,primary,query}-*; up
count() { q "$1" -c "SELECT count(*) FROM t" 2>&1 | head -1 | cut -c1-220; }
changes() { cat "$BUCKET"/pages/0/*/changes-* 2>/dev/null | wc -c; }
echo "the row store: $(count "$OLTP")"
if tm restore --to "$BEFORE" --into "$DIR/new" --port $((${PORT:-7400} + 50)) >/dev/null 2>&1; then
    echo "a copy from just before the image, out of the same bucket: $(count "$("$BIN" up --detach --dir "$DIR/new" 2>/dev/null)")"
    "$BIN" down --now --dir "$DIR/new" 2>/dev/null
fi
echo "change layers: $(changes) bytes"
tm down 2>/dev/null; up --retention 3s    # As a day's retention would, a day later.
count "$OLTP" >/dev/null
for _ in $(seq 45); do q "$OLTP" -c "INSERT INTO other VALUES (1)"; sleep 1; done
echo "after the retention, change layers: $(changes) bytes; the status: $(problems | head -1 | cut -c1-200)"
got=$(count "$OLTP"); [ "$got" = 100000 ] || bad "the table is gone: $got"
exit $FAILED
