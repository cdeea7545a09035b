#!/bin/bash
# Bug: L68
# State: mended
# A backup takes the bucket's place, as docs/restore.md shows, and its backup.json stays in that bucket for good.
# `restore --from` a later copy of that bucket, made after a clean `down`, exits 0 with the old backup's rows, and so without
# commits that the copy holds. Any other bucket is refused with "there is no backup", and `backup` does know this one for a bucket.
. "$(dirname "$0")/../lib.sh"
also_stop() { "$BIN" down --now --dir "$DIR/copy"; }
try() { tm down 2>/dev/null; rm -rf "$DIR/cold"; cp -a "$DIR/c/bucket" "$DIR/cold"; got=refused
    tm restore --from "$DIR/cold" --into "$DIR/copy" --port $((${PORT:-7400} + 100)) >/dev/null 2>&1 || return
    got=$(q "$("$BIN" up --detach --dir "$DIR/copy" 2>/dev/null)" -c "SELECT count(*) FROM t"); also_stop 2>/dev/null; rm -r "$DIR/copy"; }
up; q "$OLTP" -c "CREATE TABLE t AS SELECT 0 n" && tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
try; [[ $got = refused || $got = 1 ]] || exit 2
rm -r "$DIR"/c/{bucket,nodes} && cp -a "$DIR/backup" "$DIR/c/bucket" && tm restore >/dev/null 2>&1 || exit 2
up; q "$OLTP" -c "INSERT INTO t SELECT generate_series(1, 999)" && tm checkpoint >/dev/null 2>&1 || exit 2
try; [[ $got = refused || $got = 1000 ]] || bad "restore exited 0 with $got of 1000 rows"
exit $FAILED
