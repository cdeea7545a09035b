#!/bin/bash
# Bug: L55
# State: mended
# docs/restore.md, of `restore --to`: "The old cluster is only read, and may be running." Every retained position stays readable through a split.
# After `reshard` the first shard deletes the layers of stripes that have moved, whatever is held. A copy that began before fails
# with "... is missing or damaged", in a bucket that is whole. The cause is that of restore_to_loses_merged_layers_under_it.sh.
. "$(dirname "$0")/../lib.sh"
also_stop() { kill -CONT $S3_PID; }
s3; up
# More objects than a copy moves at once, and rounds that each change one table.
for i in $(seq 200); do echo "CREATE TABLE t$i AS SELECT 1 n;"; done | q "$OLTP" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
for i in $(seq 8); do q "$OLTP" -c "CREATE INDEX ON t$i (n)"; done
for i in $(seq 8); do q "$OLTP" -c "INSERT INTO t$i VALUES (2)" && tm checkpoint --compact >/dev/null 2>&1 || exit 2; done
at=$(tm checkpoint 2>/dev/null) || exit 2
run() { echo 100000 >"$S3/bytes-per-second"
    tm restore --to "$at" --into "$DIR/copy-$1" --store "s3://b/to$1" >"$DIR/said" 2>&1 & local copy=$!
    timeout 30 sh -c "until grep -q 'PUT.*to$1/lake/' '$S3/requests'; do sleep 0.02; done" || exit 2
    kill -STOP $S3_PID; tm reshard "$1" >/dev/null 2>&1 && tm checkpoint --compact >/dev/null 2>&1 || exit 2
    rm "$S3/bytes-per-second"; kill -CONT $S3_PID; wait $copy; }
run 1 || exit 2
run 2 || ! grep "missing or damaged" "$DIR/said" || { tm verify >/dev/null 2>&1 || exit 2; bad "restore reports a loss, and verify finds none"; }
exit $FAILED
