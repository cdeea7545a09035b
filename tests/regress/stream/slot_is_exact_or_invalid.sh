#!/bin/bash
# State: mended
# Cases: PG=15, PG=18
# The stream is turned on under load. An idle slot outlasts the retention and a split, warns before it is given up, and is invalid after a restore.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/slots.sh"
PIDS=; also_stop() { kill $PIDS; "$BIN" down --now --dir "$DIR/copy"; }
small_up --retention 1s --own-backends 0
replication() { psql -XqAt -v ON_ERROR_STOP=1 "$OLTP?replication=$1" -c "$2"; }
fails "a slot, while it is off" "--set wal_level=logical" sql "SELECT pg_create_logical_replication_slot('s', 'test_decoding')"
fails "a connection, while it is off" "--set wal_level=logical" replication database IDENTIFY_SYSTEM
fails "no other setting changes under load" "tidemark down" tm up --detach --set wal_level=logical --set work_mem=8MB
session 6; tell 6 "CREATE TABLE t (n int)"; up --set wal_level=logical; tell 6 "SHOW wal_level"; exec 6>&-
expect "a session outlasts turning it on" logical grep -v '^[0-9]*$' "$DIR/out6"

fails "a physical connection" "replication=database" replication true IDENTIFY_SYSTEM
for it in "CREATE_REPLICATION_SLOT p PHYSICAL" "START_REPLICATION 0/1000000" "BASE_BACKUP (CHECKPOINT 'fast')" "SELECT pg_create_physical_replication_slot('p')"; do
    fails "$it" "Tidemark does not support" replication database "$it"
done
role; fails "a role without REPLICATION" "walsender" eval "OLTP=$U_OLTP replication database IDENTIFY_SYSTEM 2>&1 | sed 's/WAL sender/walsender/'; false"
fails "a role's large message" "at most 1 MB" q "$U_OLTP" -c "SELECT pg_logical_emit_message(true, 'a', 'small')" -c "SELECT pg_logical_emit_message(true, 'a', repeat('x', 2000000))"
session 6; tell 6 "SELECT pg_create_logical_replication_slot('temporary', 'test_decoding', true)"; exec 6>&-
eventually "a temporary slot ends with its pooled session" 0 sql "SELECT count(*) FROM pg_replication_slots"

# One slot is never read. Another is read in a database where nothing happens.
slot idle; must "CREATE DATABASE quiet" "INSERT INTO t VALUES (1)"; QUIET=${OLTP%/*}/quiet
pg_recvlogical -d "$QUIET" -S quiet --create-slot || exit 2
pg_recvlogical -d "$QUIET" -S quiet --start -s 1 -F 1 -f /dev/null 2>/dev/null & PIDS=$!
FIRST=$(sql "SELECT pg_current_wal_lsn()")
more_log() { must "SELECT pg_switch_wal()" "INSERT INTO t VALUES ($1)" CHECKPOINT; }
more_log 2; more_log 3; tm reshard 2 >/dev/null 2>&1 || exit 2; more_log 4
eventually "a slot moves on while its database is idle" t sql "SELECT restart_lsn > '$FIRST' FROM pg_replication_slots WHERE slot_name = 'quiet'"
kill $PIDS; replication database "DROP_REPLICATION_SLOT quiet WAIT" || exit 2
has_expired() { must "INSERT INTO t SELECT 0 WHERE false" CHECKPOINT; tm checkpoint --compact >/dev/null 2>&1
    q "$OLAP" -v VERBOSITY=sqlstate -c "SET tidemark.read_at = '$FIRST'" -c "SELECT count(*) FROM t" 2>&1 | grep -c 72000; }
eventually "the retention has passed the slot" 1 has_expired
is_trimmed() { find "$DIR"/c/nodes/safekeeper-*/wal -name "$(sql "SELECT pg_walfile_name('$FIRST')")*" | wc -l; }
eventually "so have the safekeepers" 0 is_trimmed
tm checkpoint --compact >/dev/null 2>&1 || exit 2
# A primary whose file does not ask for the stream keeps it for the slots.
sed -i '/wal_level/d' "$DIR"/c/cluster.toml "$DIR"/c/config/primary-*.toml; failover; failover; must "INSERT INTO t VALUES (5)"
expect "an idle slot reads the bucket" "1 2 3 4 5" peek idle
eventually "status has its lag and its time left" "idle idle True True" st "*[f'{x[\"name\"]} {x[\"state\"]} {x[\"lag\"][\"bytes\"] > 3e7} {(x[\"seconds_left\"] or 0) > 0}' for x in s['slots']]"
expect "also as text" 1 eval "tm status | grep -c '^Slot  *idle, idle, behind by .* left if it is not read'"

warnings() { st "*sorted(x['what'].split()[3] + (' invalid' if 'is invalid.' in x['what'] else ' behind') for x in s['problems'] if 'replication slot ' in x['what']), sep=', '"; }
limit() { must "ALTER SYSTEM SET $1 = $2" "SELECT pg_reload_conf()"; }
HELD=$(st "s['slots'][0]['held_bytes'] >> 20"); slot young
limit max_slot_wal_keep_size $((HELD * 3 / 2)); eventually "a warning comes first" "idle behind" warnings
expect "and the slot is whole" "1 2 3 4 5" peek idle
limit max_slot_wal_keep_size $((HELD - 1)); eventually "then it is invalid" "idle invalid" warnings
transactions() { must "DO \$\$ BEGIN FOR i IN 1..$1 LOOP PERFORM txid_current(); COMMIT; END LOOP; END \$\$"; }
limit tidemark.max_slot_xid_age 2000; transactions 1200; eventually "likewise for transactions" "idle invalid, young behind" warnings
transactions 1000; eventually "and beyond their limit" "idle invalid, young invalid" warnings
limit tidemark.max_slot_xid_age DEFAULT; slot restored; must "INSERT INTO t VALUES (6)"; failover
fails "an invalid slot stays so" "copy the tables anew" sql "SELECT pg_logical_slot_peek_changes('idle', NULL, NULL)"
is_let_go() { must CHECKPOINT; tm checkpoint --compact >/dev/null 2>&1; ls "$STORE"/log | awk -F- -v at="$(printf %016X "0x${FIRST#0/}")" '$2"" <= at""' | wc -l; }
STORE=$(st "s['store']['dir']"); eventually "and holds no log" 0 is_let_go

expect "a slot before a restore" 6 peek restored
tm checkpoint >/dev/null 2>&1 || exit 2; tm backup "$DIR/backup" >/dev/null 2>&1 || exit 2
tm down --now >/dev/null 2>&1; rm -rf "$DIR"/c/nodes/safekeeper-*; tm restore >"$DIR/restore" 2>&1 || { cat "$DIR/restore"; exit 2; }; up
fails "a restore invalidates it" "copy the tables anew" pg_recvlogical -d "$OLTP" -S restored --start -n -f /dev/null
must "SELECT pg_drop_replication_slot('restored')"; slot restored; must "INSERT INTO t VALUES (7)"; expect "a new one works" 7 peek restored
tm down --now >/dev/null 2>&1
{ "$BIN" restore --from "$DIR/backup" --dir "$DIR/copy" && OLTP=$("$BIN" up --detach --dir "$DIR/copy"); } 2>"$DIR/restore" >/dev/null || { cat "$DIR/restore"; exit 2; }
fails "so does a new cluster from a backup" "copy the tables anew" sql "SELECT pg_logical_slot_peek_changes('restored', NULL, NULL)"
exit $FAILED
