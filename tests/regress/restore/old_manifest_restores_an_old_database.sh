#!/bin/bash
# Bug: L3
# State: mended
. "$(dirname "$0")/../lib.sh"
# promises.md: "A lost or damaged object is written again from a replica, or is an error that names it."
# An old backup of pages/ is copied over the bucket, after the log that followed it has expired. The later layers and log are still
# there, but `restore` goes back to the old manifest and gives them up. Right: a refusal that names the manifest, or all rows.
# That needs one uploader throughout, with no restart. CONTROL=1 copies nothing back.
up --retention 5s --cut-interval 1s --lake-grace 1s
BUCKET=$(st "s['store']['dir']")
q "$OLTP" -c "CREATE TABLE t (id int)" && tm checkpoint >/dev/null 2>&1 || exit 2
cp -a "$BUCKET/pages" "$DIR/backup" || exit 2
q "$OLTP" -c "INSERT INTO t SELECT generate_series(1, 100000)" || exit 2
for _ in 1 2 3; do tm checkpoint --compact >/dev/null 2>&1 && sleep 6 && q "$OLTP" -c "UPDATE t SET id = id WHERE id = 1" || exit 2; done
tm down >/dev/null 2>&1 || exit 2
rm -r "$DIR/c/nodes"
[ -n "${CONTROL:-}" ] || cp -a "$DIR/backup/." "$BUCKET/pages" || exit 2
if ! tm restore >/dev/null 2>"$DIR/err"; then
    cat "$DIR/err"; grep -q manifest "$DIR/err" || bad "the refusal does not name the manifest"; exit $FAILED
fi
cat "$DIR/err"; up
rows=$(q "$OLTP" -c "SELECT count(*) FROM t" 2>&1 | head -1)
[ "$rows" = 100000 ] || bad "restore and up succeeded, and the table has $rows of 100000 rows"
exit $FAILED
