#!/bin/bash
# State: mended
# Cases: PG=15, PG=18
# Each part is one way in which a slot could skip, repeat or invent a change. crates/pg/shim/STREAM.md has the invariants.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/slots.sh"
PIDS=; also_stop() { kill $PIDS; }
small_up --set wal_level=logical --set logical_decoding_work_mem=64kB --set max_replication_slots=20
must "CREATE TABLE t (n int, pad text)" "CREATE TABLE other (n int)" "CREATE PUBLICATION p FOR TABLE t"

# This slot restarts where a transaction was open, and so can go on only from the snapshot there.
slot gap; session 6; session 7
for pair in "6 7" "7 6" "6 7" "7 6"; do
    tell "${pair% *}" "BEGIN; INSERT INTO other VALUES (0)"; tell "${pair#* }" COMMIT; restart_point; must "INSERT INTO other VALUES (0)"; take gap >/dev/null
done
must "INSERT INTO t VALUES (1), (2)"; restart_point; must "INSERT INTO t VALUES (3)"
for _ in {1..8}; do restart_point; done; peek gap >/dev/null
has_few() { [ "$(find "$DIR"/c/nodes/primary-* -name '*.snap' | wc -l)" -le 2 ] && echo few; }
eventually "a slot that is not in use keeps two snapshots at most" few has_few
must "SELECT pg_copy_logical_replication_slot('gap', 'copy')"
# The catalogs' rows move, and the old ones are vacuumed, while this slot needs them. Its name is the longest that there is.
LONG=$(printf 'x%.0s' {1..63}); session 5; tell 7 ROLLBACK; slot "$LONG"; slot binary pgoutput; slot advanced; slot dropped
must "SELECT pg_create_logical_replication_slot('phases', 'test_decoding', false, true)" "SELECT pg_drop_replication_slot('dropped')" "CREATE TABLE shape (n int)"
must "BEGIN; INSERT INTO shape VALUES (4); ALTER TABLE shape ADD b int; INSERT INTO shape VALUES (5, 0); ALTER TABLE shape DROP b; INSERT INTO shape VALUES (6); COMMIT"
must "VACUUM FULL pg_attribute, pg_class" "VACUUM FULL shape" "DROP TABLE shape" "SELECT pg_replication_slot_advance('advanced', pg_current_wal_lsn())"
tell 5 "SELECT pg_create_logical_replication_slot('temporary', 'test_decoding', true)"
tell 6 "BEGIN; INSERT INTO t VALUES (-1)"; must "BEGIN; INSERT INTO t VALUES (7); PREPARE TRANSACTION 'p'"
phases() { sql "SELECT data FROM pg_logical_slot_get_changes('phases', NULL, NULL)" | grep -o "^[A-Z ]* 'p'"; }
expect "a slot for two phases has the first" "PREPARE TRANSACTION 'p'" phases; must "SELECT pg_replication_slot_advance('phases', pg_current_wal_lsn())"
placed() { sql "SELECT lsn, xid, data FROM pg_logical_slot_peek_changes('copy', '$BEFORE', NULL)"; }
BEFORE=$(sql "SELECT pg_current_wal_lsn()"); PLACED=$(placed)
# The next primary's first record opens a segment.
must "SELECT pg_switch_wal()"
failover; exec 5>&- 6>&- 7>&-
must "INSERT INTO t VALUES (8)" "COMMIT PREPARED 'p'" "VACUUM pg_attribute, pg_class"
expect "the slots that last" "advanced binary copy gap phases $LONG" sql "SELECT string_agg(slot_name, ' ' ORDER BY slot_name) FROM pg_replication_slots"
expect "a slot goes on from its snapshot" "1 2 3 4 5 6 8 7" peek gap
expect "so does its copy" "1 2 3 4 5 6 8 7" peek copy
expect "what comes again has the same positions" "$PLACED" placed
expect "changes from before the catalogs were rewritten" "4 5 6 8 7" peek "$LONG"
expect "and the second phase alone" "COMMIT PREPARED 'p'" phases
expect "an advance lasts" "8 7" peek advanced
expect "the first commit after a boot has its time" 0 sql "SELECT count(*) FROM pg_logical_slot_peek_changes('gap', NULL, NULL, 'include-timestamp', 'on') WHERE data LIKE '%(at 2000-%'"
[ "${PG:-15}" = 15 ] || expect "and no origin" 2 sql "SELECT count(*) FROM pg_logical_slot_peek_binary_changes('binary', NULL, NULL,
    'proto_version', '1', 'publication_names', 'p', 'origin', 'none') WHERE get_byte(data, 0) = ascii('I')"

take "$LONG" >/dev/null; session 6; tell 6 "BEGIN; INSERT INTO t SELECT generate_series(1, 1500)"
expect "an open transaction, whose last record may be half written" "" peek "$LONG"
must "INSERT INTO t VALUES (0, (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 3000) n))"
tell 6 "SAVEPOINT s; INSERT INTO t SELECT generate_series(-900, -1); ROLLBACK TO s; INSERT INTO t SELECT generate_series(1501, 3000); COMMIT"
expect "a transaction that spills" "$(seq 0 3000 | xargs)" peek "$LONG"
expect "it has spilled" t sql "SELECT spill_txns > 0 FROM pg_stat_replication_slots WHERE slot_name = '$LONG'"
drop_slots

# A slot that is made during a transaction has all of it or none.
slot first; tell 6 "BEGIN; INSERT INTO t VALUES (10); SAVEPOINT s; INSERT INTO t VALUES (11)"; slot second & MAKING=$!
eventually "it waits for the transaction" 1 sql "SELECT count(*) FROM pg_locks WHERE locktype = 'transactionid' AND NOT granted"
take first >/dev/null; tell 6 "SAVEPOINT s; INSERT INTO t VALUES (12); COMMIT"; wait $MAKING; must "INSERT INTO t VALUES (13)"
expect "the first slot" "10 11 12 13" take first; expect "the second" 13 take second; exec 6>&-

# A commit is streamed only once a majority has it, and never if only the leader had it.
OLD=$(leader); DIRECT=$(st "n['$OLD']['url']"); SAFEKEEPERS="safekeeper-1 safekeeper-2 safekeeper-3"
pg_recvlogical -d "$DIRECT" -S first --start -n -s 1 -F 1 -f "$DIR/first" 2>/dev/null & PIDS=$!
must "INSERT INTO t VALUES (14)"; END=$(sql "SELECT pg_current_wal_lsn()"); eventually "a stream" 14 eval "rows_in <'$DIR/first'"
eventually "it is confirmed" t sql "SELECT confirmed_flush_lsn >= '$END' FROM pg_replication_slots WHERE slot_name = 'first'"
# A look logs the slots and then reports them. So the one after this report has logged that.
has_reported() { st "any(x['name'] == 'first' and int(x['confirmed_lsn'][2:], 16) >= int('${END#0/}', 16) for x in s['slots'])"; }
eventually "and reported" True has_reported
must "INSERT INTO other VALUES (0)"; END=$(sql "SELECT pg_current_wal_lsn()"); eventually "and again" True has_reported
# The log will end with a record that crosses pages.
must "SELECT pg_logical_emit_message(false, 'long', repeat('x', 20000))" "SELECT txid_current()"; session 6 "$DIRECT"; tell 6 "SELECT 1"
# shellcheck disable=SC2086
crash $SAFEKEEPERS; echo "INSERT INTO t VALUES (-15);" >&6; sleep 2; crash "$OLD"; exec 6>&-
# shellcheck disable=SC2086
WAIT=120 start $SAFEKEEPERS; ask_within 120 "SELECT 1" >/dev/null || exit 2; must "INSERT INTO t VALUES (16)"
expect "the lost commit is not in the table" 0 sql "SELECT count(*) FROM t WHERE n = -15"
expect "nor was it streamed" 14 eval "grep public.t '$DIR/first' | rows_in"
expect "and what was confirmed does not come again" 16 eval "sql \"SELECT data FROM pg_logical_slot_peek_changes('first', NULL, NULL)\" | grep public.t | rows_in"

# A slot can restart at the first record of a segment. On 15 the background writer logs such a record within 15 s.
restarts_there() { must "SELECT pg_switch_wal()" "$([ "${PG:-15}" = 15 ] && echo "SELECT pg_sleep(16)" || echo "SELECT pg_log_standby_snapshot()")"
    must "INSERT INTO other VALUES (0)"; take second >/dev/null; sql "SELECT (restart_lsn - '0/0') % (1 << 24) FROM pg_replication_slots WHERE slot_name = 'second'"; }
eventually "it restarts just after the header" 40 restarts_there; must "INSERT INTO t VALUES (17)"; expect "and goes on from there" 17 peek second
expect "both views are equal" "" eval "tm verify >'$DIR/verify' 2>&1 || cat '$DIR/verify'"
exit $FAILED
