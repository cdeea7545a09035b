#!/bin/bash
# Bug: L51
# State: mended
# Promised: a full or failing disk of the primary costs a failover at most, and a commit is never lost.
# For a moment the leader's disk fails writes of new blocks, as a thin volume does whose pool is full. PostgreSQL syncs nothing, so nobody hears.
# Once the kernel has dropped its copies, commit status and its checksums both read as zeros, which match. Committed rows count as
# rolled back, and VACUUM removes them for good. Control: the pool has room. Needs root, for a tmpfs and a loop mount.
# ext4 is mounted with dioread_lock, under which a block whose write has failed reads as zeros. Without it the read may give EIO.
. "$(dirname "$0")/../lib.sh"
up --set autovacuum=off
export DISK=$DIR/c/nodes/primary-1 POOL=$DIR/pool
also_stop() { umount "$DISK"; umount -l "$POOL"; }
leader() { st "''.join(k for k, x in n.items() if x['state'] == 'leading')"; }
lead_with() { for _ in {1..10}; do [ "$(leader)" = "$1" ] && return; timeout 20 "$BIN" handover --dir "$DIR/c" >/dev/null 2>&1; sleep 0.5; done; exit 2; }
lead_with primary-2; tm node stop primary-1 >/dev/null 2>&1
mkdir "$POOL" && mount -t tmpfs -o size=300M tmpfs "$POOL" && fallocate -l 256M "$POOL/disk" && mkfs.ext4 -q -b 4096 "$POOL/disk" &&
    fallocate -l 256M "$POOL/disk" && mount -o loop,noinit_itable,dioread_lock "$POOL/disk" "$DISK" && fstrim "$DISK" || exit 2
tm node start primary-1 >/dev/null 2>&1
# Fills a page of commit status.
BURN='DO $$ BEGIN FOR i IN 1..33000 LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END $$'

# Takes a table's name and the fault. Prints what is wrong.
trial() {
    q "$OLTP" -c "CREATE TABLE $1 (id int)" -c "$BURN" -c "INSERT INTO $1 SELECT generate_series(1, 10000)" -c "$BURN" || exit 2
    lead_with primary-1
    # The kernel's own writing comes during the fault, and its dropping of clean pages after it. Both are only hastened.
    got=$(timeout 30 psql -XqAt "$OLTP" 2>/dev/null <<SQL
SELECT FROM $1 LIMIT 0;
\! $2
\! find \$DISK -type f -exec sync {} +; rm -f \$POOL/full
\! find \$DISK -type f -exec dd if={} iflag=nocache count=0 status=none ';'
SELECT count(*) FROM $1;
VACUUM $1;
SQL
    )
    [ -z "$got" ] || [ "$got" = 10000 ] || echo "the leader counts $got of 10000 rows, and the status says: $(tm status | tail -1)"
    lead_with primary-2
    got=$(q "$OLTP" -c "SELECT count(*) FROM $1"); [ "$got" = 10000 ] || echo "the other primary has $got of 10000 rows"
}
wrong=$(trial control :) && [ -z "$wrong" ] || { echo "the control failed: $wrong"; exit 2; }
wrong=$(trial booking 'cat /dev/zero >$POOL/full') || exit 2; [ -z "$wrong" ] || bad "$wrong"
exit $FAILED
