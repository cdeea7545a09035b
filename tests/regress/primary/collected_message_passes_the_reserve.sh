#!/bin/bash
# Bug: B15
# State: mended
# CI: no
# B15. Promised: a role cannot fill the disk with the server's log (P49). With logging_collector, one message is larger than all that is above the reserve.
# Control: a short message is logged. Needs root, for a tmpfs.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
up --query-nodes 0 --set logging_collector=on --set tidemark.disk_reserve=100MB; role
DISK=$DIR/c/nodes/primary-1; also_stop() { umount -l "$DISK"; }
crash primary-{1,2}; mount -t tmpfs -o "size=200M,uid=$(stat -c %u "$DISK")" tmpfs "$DISK" || exit 2
launch primary-1; ask_within 90 "SELECT" >/dev/null || exit 2
say() { q "$U_OLTP" -c "DO 'BEGIN RAISE LOG ''%'', repeat(''$1'', $2); END'" || exit 2
    local end=$((SECONDS + 30)); until head -qc 100000 "$DISK"/pgdata-*/log/* | grep -q "$1$1$1"; do [ $SECONDS -lt $end ] && sleep 0.2 || exit 2; done; }
say y 3; say z 180000000; sleep 2
free=$(df -m --output=avail "$DISK" | tail -n 1); [ "$free" -ge 90 ] || bad "$free MB are left of a reserve of 100"
exit $FAILED
