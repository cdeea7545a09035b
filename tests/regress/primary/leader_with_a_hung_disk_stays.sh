#!/bin/bash
# Bug: C8
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# "The primary keeps nothing", and "a bad disk costs a failover at most". But when the leader's disk hangs, its supervisor goes on
# renewing the lease, which takes no disk. Sessions hang and logins fail for as long as the disk hangs, beside
# a healthy waiting primary, and the status says that all is well. Needs root: the disk is a small loop mount, which is frozen.
# CONTROL=1 pauses the supervisor as well, which does give a failover.
up
disk="$DIR/c/nodes/primary-1"
tm node stop primary-1 >/dev/null 2>&1
truncate -s 1G "$DIR/disk.img" && mkfs.ext4 -q "$DIR/disk.img" && mount -o loop "$DIR/disk.img" "$disk" || exit 2
trap 'fsfreeze -u "$disk" 2>/dev/null; tm down --now >/dev/null 2>&1; umount "$disk"; rm -rf "$DIR"' EXIT
leader() { st "''.join(k for k, x in n.items() if x['state'] == 'leading')"; }
tm node start primary-1 >/dev/null 2>&1
for try in $(seq 20); do [ "$(leader)" = primary-1 ] && break; timeout 20 "$BIN" handover --dir "$DIR/c" >/dev/null 2>&1; sleep 1; done
sleep 3; [ "$(leader)" = primary-1 ] && q "$OLTP" -c "CREATE TABLE t (id int, pad text)" || exit 2
fsfreeze -f "$disk" || exit 2
[ -n "${CONTROL:-}" ] && kill -STOP "$(st "n['primary-1']['pids'][0]")"
began=$SECONDS; served=
while [ -z "$served" ] && [ $((SECONDS - began)) -lt 70 ]; do
    PGCONNECT_TIMEOUT=15 PGOPTIONS="-c statement_timeout=5s" timeout 15 psql -XqAt "$OLTP" -c "INSERT INTO t SELECT g, 'x' FROM generate_series(1, 1000) g" 2>"$DIR/error" && served=1 || sleep 1
done
if [ -n "$served" ]; then echo "$(leader) commits, $((SECONDS - began)) s after the disk hung"
else head -n 1 "$DIR/error"; bad "no INSERT has committed for $((SECONDS - began)) s, and $(leader) still leads; the status says: $(tm status | sed -n '/^query-1/,$p' | tail -n +3)"; fi
exit $FAILED
