#!/bin/bash
# Bug: B72
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# B72. Garbage fills the local store's disk. A sweep must write before it deletes, so it cannot make room.
up --replicas 1 --query-nodes 0 --retention 1s; tm down >/dev/null 2>&1
disk=$DIR/disk; mkdir "$disk"; mount -t tmpfs -o size=200m tmpfs "$disk" || exit 2
trap 'tm down --now >/dev/null 2>&1; umount -l "$disk"; rm -rf "$DIR"' EXIT
mv "$DIR/c/bucket" "$DIR/c/nodes/store-1" "$disk"
ln -s "$disk/bucket" "$DIR/c/bucket"; ln -s "$disk/store-1" "$DIR/c/nodes/store-1"
up
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 AS n" && tm checkpoint >/dev/null 2>&1 || exit 2
metrics=$(st "n['pageserver-1']['metrics_url']")
sweeps() { curl -s "$metrics" | grep '^tidemark_.*sweeps_total'; }
garbage=$disk/bucket/pages/0/1/changes-0000000002931E08-0000000002931E70-01a0333d4550c46162ace12fb015570e
is_deleted_within() { for _ in $(seq "$1"); do [ -e "$garbage" ] || return 0; sleep 1; done; false; }

# One sweep sees it, and the next would delete it.
sleep 12; mkdir -p "$(dirname "$garbage")"; touch "$garbage"; before=$(sweeps)
until [ "$(sweeps)" != "$before" ]; do
    q "$OLTP" -c "UPDATE t SET n = n + 1"; timeout 3 "$BIN" checkpoint --dir "$DIR/c" >/dev/null 2>&1; sleep 0.3
done
sleep 1; [ -e "$garbage" ] || exit 2
cat /dev/zero >"$garbage" 2>/dev/null
is_deleted_within 30 && exit 0
# The control: with room it goes.
mount -o remount,size=400m "$disk"; is_deleted_within 40 || exit 2
bad "the garbage was deleted only after the disk had grown"
exit $FAILED
