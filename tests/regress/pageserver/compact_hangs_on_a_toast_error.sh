#!/bin/bash
# Bug: C7
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# promises.md: a lost object "is written again from a replica, or is an error that names it", and a command's "failure is one
# sentence and a status other than zero". When imaging a TOAST relation fails, the uploader's error is dropped and
# `checkpoint --compact` waits for ever for the other replica, which is not the uploader.
# CONTROL=1 loses the table's own skeleton instead, and gets the error.
up --retention 3s --cut-interval 1s --lake-grace 1s
BUCKET=$(st "s['store']['dir']")
q "$OLTP" -c "CREATE TABLE t (id int, v text); ALTER TABLE t ALTER v SET STORAGE external;
              INSERT INTO t SELECT g, repeat(md5(g::text), 200) FROM generate_series(1, 500) g" -c "VACUUM t" || exit 2
tm checkpoint --compact >/dev/null 2>&1 && tm down >/dev/null 2>&1 || exit 2
# The table has two skeletons. The TOAST relation's is the one without a data file of its own.
for skeleton in "$BUCKET"/lake/tables/*/*/skeletons/*; do
    data=${skeleton/skeletons/data}; [ -e "${data%.skeleton}.parquet" ] && kind=1 || kind=
    [ "$kind" = "${CONTROL:-}" ] && rm "$skeleton" && echo "the bucket loses ${skeleton#"$BUCKET"/}"
done
rm -r "$DIR"/c/nodes/pageserver-*; up; sleep 3
timeout 75 "$BIN" checkpoint --compact --dir "$DIR/c" >/dev/null 2>"$DIR/err"; rc=$?
echo "checkpoint --compact: status $rc, $(tail -1 "$DIR/err" | cut -c1-250)"
[ $rc = 124 ] && bad "it has neither ended nor failed in 75 s"
exit $FAILED
