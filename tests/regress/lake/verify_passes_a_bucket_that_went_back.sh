#!/bin/bash
# Bug: B155
# State: mended
# CI: no
# `verify` checks whether the bucket alone would do, and the runbook keeps the pageservers' directories until it passes.
# The bucket is lost, and last night's backup is put in its place, but the nodes keep their disks. The safekeepers have trimmed
# their log, so the later rows are only in the pageservers' caches. `restore` says that "nothing is lost", `up` and `verify`
# exit 0, and `checkpoint` and `backup` wait without end and give no reason. Only the status has a warning.
. "$(dirname "$0")/../lib.sh"
up; q "$OLTP" -c "CREATE TABLE t AS SELECT 0 n" && tm checkpoint --compact >/dev/null 2>&1 && tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
for i in 1 2 3 4 5; do
    q "$OLTP" -c "SELECT pg_switch_wal()" -c "INSERT INTO t VALUES ($i)" >/dev/null && tm checkpoint >/dev/null 2>&1 || exit 2
done
sleep 3; tm down 2>/dev/null; up; tm verify >/dev/null 2>&1 || exit 2
tm down 2>/dev/null; rm -r "$DIR/c/bucket"; cp -a "$DIR/backup" "$DIR/c/bucket"
tm restore --dry-run 2>&1 | tail -n 1
up
timeout 30 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1 && exit 0
got=$(timeout 90 "$BIN" verify --dir "$DIR/c" 2>/dev/null) && { problems; bad "the bucket has 1 row of 6, and cannot be brought up to date, but verify exits 0: $got"; }
exit $FAILED
