#!/bin/bash
# Bug: B759
# State: open
# CI: no, since it waits for minutes to show the bug
# Promised (docs/iceberg.md, docs/concepts.md; P154): "A cut is 10 to 60 s old, and `tidemark checkpoint` makes one at once." A restore
# "loses the last 10 to 60 s of commits" (docs/promises.md). An uploader that answers but cannot work "is replaced after 15 to 30 s" if it
# is cut off (crates/pages/pageserver/LIMITS.md).
# What happens: if something fills the disk of a shard's uploader, it keeps that job for five minutes, though the other replica is well.
# Meanwhile no commit reaches the bucket, and `checkpoint` waits.
# The control: the same on the other replica's disk.
. "$(dirname "$0")/../lib.sh"
also_stop() { umount -l "$DIR"/c/nodes/pageserver-?; }
up; tm down >/dev/null 2>&1 || exit 2
for d in "$DIR"/c/nodes/pageserver-?; do mount -t tmpfs -o size=100m,mode=700 tmpfs "$d" || exit 2; done
up; q "$OLTP" -c "CREATE TABLE t (a int)" && tm checkpoint >/dev/null 2>&1 || exit 2
uploader=$(cd "$DIR/c/logs" && grep -H 'uploading for shard' pageserver-?.log | sort -t: -k2 | tail -n 1 | cut -d. -f1)
case $uploader in pageserver-1) follower=pageserver-2 ;; pageserver-2) follower=pageserver-1 ;; *) exit 2 ;; esac
trial() { local filler=$DIR/c/nodes/$1/filler start=$SECONDS code
    cat /dev/zero >"$filler" 2>/dev/null
    q "$OLTP" -c "INSERT INTO t SELECT generate_series(1, 100000)" || exit 2
    timeout 90 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1; code=$?
    echo "$1 is full: checkpoint ended with $code after $((SECONDS - start)) s; the bucket is behind by $(st "s['archived_lag']")"
    rm "$filler"; return $code; }
trial "$follower" || exit 2
sleep 3
trial "$uploader" || bad "with the uploader's disk full, nothing reaches the bucket for 90 s, and the other replica does not take over"
exit $FAILED
