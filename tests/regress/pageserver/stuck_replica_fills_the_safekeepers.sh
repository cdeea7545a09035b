#!/bin/bash
# Bug: B801
# State: mended
# Promised: when "one replica of a shard is lost or slow, commits go on" (docs/promises.md). "A safekeeper keeps WAL until the bucket has it" (docs/runbook.md).
# What happens: another program keeps filling the disk of the replica that does not upload. It still answers, so up to 4 GiB of archived WAL are kept for it, whatever room
# the safekeepers have. With less, every write gets 53100 for good, though the store and the other replica are well.
# The control: the same load while that replica is stopped.
. "$(dirname "$0")/../lib.sh"
also_stop() { [ -z "${FILLER:-}" ] || kill "$FILLER"; umount -l "$DIR"/c/nodes/{pageserver,safekeeper}-?; }
up; q "$OLTP" -c "CREATE TABLE t (a int)" && tm down >/dev/null 2>&1 || exit 2
for disk in "$DIR"/c/nodes/{pageserver,safekeeper}-?; do
    mv "$disk" "$DIR/moving" && mkdir "$disk" && mount -t tmpfs -o size=400M,mode=755 tmpfs "$disk" && cp -a "$DIR/moving/." "$disk" && rm -r "$DIR/moving" || exit 2
done
up --memory-table 4MB; q "$OLTP" -c "INSERT INTO t VALUES (1)" && tm checkpoint >/dev/null 2>&1 || exit 2
uploader=$(cd "$DIR/c/logs" && grep -H 'uploading for shard' pageserver-?.log | sort -t: -k2 | tail -n 1 | cut -d. -f1)
case $uploader in pageserver-1) follower=pageserver-2 ;; pageserver-2) follower=pageserver-1 ;; *) exit 2 ;; esac
write() { q "$OLTP" -c "DROP TABLE IF EXISTS pad; CREATE TABLE pad AS SELECT repeat('x', 1900) FROM generate_series(1, 10000)" 2>"$DIR/error"; }
# 500 MB of WAL. A write that is refused gets 90 s, in which any backlog is uploaded.
load() { local end; for _ in {1..25}; do end=$((SECONDS + 90)); until write; do [ $SECONDS -lt $end ] || return 1; sleep 2; done; done; }

tm node stop $follower >/dev/null 2>&1; load || { echo "the control fails: $(cat "$DIR/error")"; exit 2; }
tm node start $follower >/dev/null 2>&1 && tm checkpoint >/dev/null 2>&1 || exit 2
echo "the control passes"
while :; do cat /dev/zero >>"$DIR/c/nodes/$follower/other"; sleep 0.02; done 2>/dev/null & FILLER=$!
load && exit 0
bad "for 90 s every write gets: $(head -n 1 "$DIR/error"); the bucket is behind by $(st "s['archived_lag']")"; problems
tm node stop $follower >/dev/null 2>&1; sleep 10; write && echo "writes resume once $follower is stopped"
exit 1
