#!/bin/bash
# Bug: B156
# State: mended
# CI: no
# Needs: release 7f11d97
# docs/migrating.md, step 1: make a backup, with the old `down` and the new `backup`, since "once a new release has written
# the bucket, an earlier one may not read it". docs/restore.md: a backup can take the bucket's place.
# `backup` writes the manifests anew, in its own format. So the old release cannot read that backup either, and nothing says so.
# OLD is the program of 7f11d97 or a6a0212. With so many SEQUENCES, the manifest has lists.
# Cases: SEQUENCES=0, SEQUENCES=8500
. "$(dirname "$0")/../lib.sh"
NEW=$BIN; [ -x "${OLD:-}" ] || { echo "set OLD"; exit 2; }
BIN=$OLD; up; q "$OLTP" -c "DO 'BEGIN FOR n IN 1..${SEQUENCES:-0} LOOP EXECUTE ''CREATE SEQUENCE s'' || n; IF n % 500 = 0 THEN COMMIT; END IF; END LOOP; END'" || exit 2
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) n" && tm checkpoint >/dev/null 2>&1 && tm down 2>/dev/null || exit 2
cp -a "$DIR/c/bucket" "$DIR/plain-copy"; cp "$DIR/c/cluster.toml" "$DIR/"
BIN=$NEW; tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
up; tm checkpoint >/dev/null 2>&1 || exit 2
go_back() { tm down 2>/dev/null; BIN=$OLD; rm -r "$DIR"/c/{bucket,nodes}; cp -a "$DIR/$1" "$DIR/c/bucket"; cp "$DIR/cluster.toml" "$DIR/c/"
    got=$(tm restore 2>&1 >/dev/null) && up && got=$(q "$OLTP" -c "SELECT count(*) FROM t" 2>&1); }
go_back plain-copy; echo "control, from a plain copy of the bucket: $got rows"; [ "$got" = 1000 ] || exit 2
go_back backup; [ "$got" = 1000 ] || bad "the old release should find 1000 rows in the backup: $got"
exit $FAILED
