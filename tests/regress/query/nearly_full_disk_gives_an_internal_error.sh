#!/bin/bash
# Bug: B180
# State: mended
# CI: no
# Promised: no fault gives a client an internal error, and before the leader's disk is full, temporary files fail with 53100.
# Below the disk's reserve, a sort that spills fails with XX000. Control: the disk has room. Needs root, for a tmpfs.
. "$(dirname "$0")/../lib.sh"
up; tm down >/dev/null 2>&1 || exit 2
also_stop() { umount -l "$DIR"/c/nodes/primary-{1,2}; }
for disk in "$DIR"/c/nodes/primary-{1,2}; do mkdir -p "$disk" && mount -t tmpfs -o size=200M,mode=755 tmpfs "$disk" || exit 2; done
up
spill() { q "$OLTP" -v VERBOSITY=verbose -c "SET work_mem = 64; SELECT count(*) FROM (SELECT generate_series(1, 20000) ORDER BY 1 DESC OFFSET 0) t" 2>&1; }
[ "$(spill)" = 20000 ] || { echo "the control failed: $(spill)"; exit 2; }
for disk in "$DIR"/c/nodes/primary-{1,2}; do fallocate -l $(($(df -B1M --output=avail "$disk" | tail -1) - 10))M "$disk/other" || exit 2; done
for _ in {1..20}; do got=$(spill) || break; sleep 0.5; done
[[ $got != *XX000* ]] || bad "with 10 MB of 200 free: ${got%%$'\n'*}"
exit $FAILED
