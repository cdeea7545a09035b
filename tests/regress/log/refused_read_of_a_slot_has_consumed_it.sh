#!/bin/bash
# Bug: W861
# State: mended
# Cases: VERSION=15, VERSION=18
# Promised (P351): while the safekeepers are full, reads go on, and what gets 53100 has done nothing.
# What happened: after some thousand transactions with DDL, pg_logical_slot_get_changes gets 53100, and the slot has moved past the changes.
# The control, which the script runs first: another slot, whose next stop lies before those transactions.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2317
also_stop() { for name in safekeeper-{1,2,3}; do umount -l "$DIR/c/nodes/$name"; done; }
try() { timeout 200 psql -XqAt -v VERBOSITY=sqlstate "$OLTP" -c "$1" 2>&1; }
changes() { try "SELECT count(*) FROM pg_logical_slot_$1_changes('$2', NULL, NULL) WHERE data LIKE '%wanted%'"; }
slot() { q "$OLTP" -c "SELECT pg_create_logical_replication_slot('$1', 'test_decoding')" >/dev/null || exit 2; }
up --query-nodes 0 --postgres "${VERSION:-15}" --set shared_buffers=128MB --set wal_level=logical --set autovacuum=off
q "$OLTP" -c "CREATE TABLE junk (pad text); CREATE TABLE wanted (n int)" && tm down >/dev/null 2>&1 || exit 2
for name in safekeeper-{1,2,3}; do
    disk=$DIR/c/nodes/$name; mv "$disk" "$DIR/moving" && mkdir "$disk" && mount -t tmpfs -o size=200M,mode=755 tmpfs "$disk" || exit 2
    cp -a "$DIR/moving/." "$disk" && rm -r "$DIR/moving" || exit 2
done
up; tm checkpoint >/dev/null 2>&1; slot control; q "$OLTP" -c "CHECKPOINT"; slot late
q "$OLTP" -c "SET synchronous_commit = off" -c "DO \$\$ BEGIN FOR n IN 1..4000 LOOP EXECUTE format('COMMENT ON TABLE junk IS %L', n); COMMIT; END LOOP; END \$\$" \
    -c "CHECKPOINT" -c "VACUUM" -c "INSERT INTO wanted SELECT generate_series(1, 10)" && tm store-faults --stall >/dev/null 2>&1 || exit 2
while q "$OLTP" -c "INSERT INTO junk SELECT repeat('x', 900) FROM generate_series(1, 10000)" 2>"$DIR/error"; do :; done
grep -q "disks are full" "$DIR/error" || exit 2
for name in control late; do
    before=$(changes peek $name); got=$(changes get $name); after=$(changes peek $name)
    echo "$name: $before changes before, the call says '$got', $after changes after"
    [ "$before" = 10 ] || exit 2
    [ "$got" = 10 ] || [ "$after" = 10 ] || { [ $name = late ] || exit 2; bad "the changes are gone, and nobody got them"; }
done
exit "$FAILED"
