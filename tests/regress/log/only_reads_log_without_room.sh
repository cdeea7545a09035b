#!/bin/bash
# Bug: C731 B757
# State: mended
# Cases: VERSION=15, VERSION=18
# Promised: when most safekeepers' disks fill, writers are refused with 53100 and reads go on. A refused statement has destroyed nothing.
# What happened: only a statement of a client's portal was refused, and also one that could not be undone. Reads pruned without a bound. The control: they are answered.
. "$(dirname "$0")/../lib.sh"
also_stop() { for name in safekeeper-{1,2,3}; do umount -l "$DIR/c/nodes/$name"; done; }
up --query-nodes 0 --postgres "${VERSION:-15}" --set autovacuum_naptime=1s && tm down >/dev/null 2>&1 || exit 2
for name in safekeeper-{1,2,3}; do
    disk=$DIR/c/nodes/$name; mv "$disk" "$DIR/moving" && mkdir "$disk" && mount -t tmpfs -o size=900M,mode=755 tmpfs "$disk" || exit 2
    cp -a "$DIR/moving/." "$disk" && rm -r "$DIR/moving" || exit 2
done
up; PYTHONPATH=$HERE/lib "$PY" "${0%.sh}.py" "$BIN" "$DIR/c"
