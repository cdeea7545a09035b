#!/bin/bash
# Bug: B157
# State: mended
# CI: no
# docs/restore.md: the next backup "copies only what is new, and deletes what has expired".
# A backup fills its destination and fails. What it has copied is deleted only after a backup succeeds, and none can, for lack
# of room. That lasts even after those objects have expired, and the last backup and the next would fit side by side. Needs root.
. "$(dirname "$0")/../lib.sh"
also_stop() { umount "$DIR"/{full,control}; }
for it in full control; do mkdir "$DIR/$it" && mount -t tmpfs -o size=24m none "$DIR/$it" || exit 2; done
up --retention 2s --lake-grace 1s
for it in full control; do tm backup "$DIR/$it/b" >/dev/null 2>&1 || exit 2; done
# It stands for a day's retention.
{ echo "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM pg_class;"; until [ -e "$DIR/done" ]; do sleep 0.2; done; } | q "$OLAP" >/dev/null &
q "$OLTP" -c "CREATE TABLE scratch (v text)"
for _ in $(seq 25); do q "$OLTP" -c "INSERT INTO scratch SELECT md5(random()::text) FROM generate_series(1, 10000)" && tm checkpoint >/dev/null 2>&1; done
tm backup "$DIR/full/b" 2>&1 | grep -q "No space"; failed=$?; touch "$DIR/done"; wait; [ $failed = 0 ] || exit 2
q "$OLTP" -c "DROP TABLE scratch" -c "CREATE TABLE t AS SELECT md5(random()::text) FROM generate_series(1, 150000)"
sleep 16; for _ in 1 2; do tm checkpoint --compact >/dev/null 2>&1; done
tm backup "$DIR/control/b" >/dev/null 2>&1 || exit 2
for _ in 1 2 3; do got=$(tm backup "$DIR/full/b" 2>&1) && exit 0; done
df -h "$DIR"/{control,full}; bad "a destination of the same size that saw no failure takes this backup, but: ${got##*$'\n'}"
exit $FAILED
