#!/bin/bash
# Bug: C57
# State: mended
# CI: no
# Promised: a failing disk costs only time or a failover, and no fault gives a client an internal error.
# For a moment the leader's disk fails writes of new blocks, as a thin volume does whose pool is full. It loses the local copy of a
# PREPARE TRANSACTION's record. From then on COMMIT PREPARED and every checkpoint fail, the rows stay locked, and the leader stays.
# Control: the pool has room. Needs root, for a tmpfs and a loop mount. ext4 has its default options.
# Cases: LOGGED=warning, LOGGED=panic
. "$(dirname "$0")/../lib.sh"
up --set log_min_messages="${LOGGED:-warning}"
DISK=$DIR/c/nodes/primary-1 POOL=$DIR/pool
also_stop() { umount "$DISK"; umount -l "$POOL"; }
leader() { st "''.join(k for k, x in n.items() if x['state'] == 'leading')"; }
lead_with() { for _ in {1..10}; do [ "$(leader)" = "$1" ] && return; timeout 20 "$BIN" handover --dir "$DIR/c" >/dev/null 2>&1; sleep 0.5; done; exit 2; }
lead_with primary-2; tm node stop primary-1 >/dev/null 2>&1
mkdir "$POOL" && mount -t tmpfs -o size=300M tmpfs "$POOL" && fallocate -l 256M "$POOL/disk" && mkfs.ext4 -q -b 4096 "$POOL/disk" &&
    fallocate -l 256M "$POOL/disk" && mount -o loop,noinit_itable "$POOL/disk" "$DISK" && fstrim "$DISK" || exit 2
tm node start primary-1 >/dev/null 2>&1
q "$OLTP" -c "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 5000), 0" || exit 2
lead_with primary-1

# Takes a name and whether the pool is full. Prints what is wrong.
trial() {
    sync -f "$DISK"; fstrim "$DISK"
    q "$OLTP" -c "BEGIN; UPDATE t SET n = n + 1; PREPARE TRANSACTION '$1'" || exit 2
    [ "$2" = room ] || cat /dev/zero >"$POOL/full" 2>/dev/null
    # The kernel's own writing comes during the fault, and its dropping of clean pages after it. Both are only hastened.
    find "$DISK" -type f -path '*/pg_wal/*' -exec sync {} + 2>/dev/null; rm -f "$POOL/full"
    find "$DISK" -type f -path '*/pg_wal/*' -exec dd if={} iflag=nocache count=0 status=none ';'
    local end=$((SECONDS + 25))
    until error=$(q "$OLTP" -v VERBOSITY=verbose -c "COMMIT PREPARED '$1'" 2>&1); do
        [ $SECONDS -lt $end ] && sleep 1 && continue
        echo "after 25 s $(leader) leads, and COMMIT PREPARED still gives: ${error%%$'\n'*}"
        echo "CHECKPOINT: $(q "$OLTP" -c CHECKPOINT 2>&1 | head -1)"
        echo "A writer: $(q "$OLTP" -c "SET lock_timeout = '1s'; UPDATE t SET n = 0 WHERE id = 1" 2>&1 | head -1)"
        echo "The status: $(tm status | tail -1)"
        return
    done
}
wrong=$(trial control room) && [ -z "$wrong" ] || { echo "the control failed: $wrong"; exit 2; }
wrong=$(trial booking full) || exit 2; [ -z "$wrong" ] || bad "$wrong"
exit $FAILED
