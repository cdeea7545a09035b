#!/bin/bash
# Bug: L3
# State: mended
. "$(dirname "$0")/../lib.sh"
# promises.md: "A lost or damaged object is written again from a replica, or is an error that names it."
# With pages/0/manifest gone, the bucket is taken for a new cluster's. `restore` reports success at the first position,
# `up` serves an empty database, and the sweep then deletes the layers and Parquet files that still held every row.
# CONTROL=1 leaves the manifest alone.
up --retention 5s --cut-interval 1s --lake-grace 1s
BUCKET=$(st "s['store']['dir']")
q "$OLTP" -c "CREATE TABLE t AS SELECT g AS id, md5(g::text) AS v FROM generate_series(1, 100000) g" || exit 2
tm checkpoint --compact >/dev/null 2>&1 || exit 2    # The start of the archived log expires, as it does after any retention.
tm down >/dev/null 2>&1 || exit 2
rm -r "$DIR/c/nodes"
[ -n "${CONTROL:-}" ] || rm "$BUCKET/pages/0/manifest" || exit 2
find "$BUCKET" -name '*.parquet' -o -name '*.skeleton' -o -name 'images-*' -o -name 'snapshot-*' >"$DIR/old"
left() { xargs ls 2>/dev/null <"$DIR/old" | wc -l; }
echo "the bucket has $(left) images, snapshots, skeletons and Parquet files"
if ! tm restore >/dev/null 2>"$DIR/err" || ! { cat "$DIR/err"; tm up --detach >/dev/null 2>"$DIR/err"; }; then
    cat "$DIR/err"; grep -q manifest "$DIR/err" || bad "the refusal does not name the manifest"; exit $FAILED
fi
rows=$(q "$OLTP" -c "SELECT count(*) FROM t" 2>&1 | head -1)
[ "$rows" = 100000 ] && { echo "all rows are back"; exit 0; }
bad "restore and up succeeded, and the table gives: $rows"
echo "problems in the status: [$(problems)]"
q "$OLTP" -c "CREATE TABLE other AS SELECT generate_series(1, 400000)"; tm checkpoint --compact >/dev/null 2>&1
echo "after a little work and one sweep, $(left) of them are left"
exit $FAILED
