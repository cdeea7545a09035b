#!/bin/bash
# Bug: W709
# State: mended
# Cases: PG=15, PG=18
# Promised: every commit comes at least once, and a slot is exact or invalid. After a restore the hint says "Drop the slot, make it again, and copy the tables anew".
# What happens: whoever does just that has a subscription that looks healthy, and lacks every commit until the log has come as far as before the restore.
# The subscriber asks for its old position, and the new slot passes over all before it. The control: the same steps, where the restore gave nothing up.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/slots.sh"
PIDS=; also_stop() { kill -QUIT $PIDS; }
small_up --set wal_level=logical --query-nodes 0
SUBSCRIBER=postgresql://postgres@127.0.0.1:$((${PORT:-7400} - 1))/postgres; mkdir "$DIR/sub"; chown postgres "$DIR/sub"
as_postgres="env -C / HOME=$DIR/sub setpriv --reuid postgres --regid postgres --clear-groups"
$as_postgres initdb -N -A trust -E UTF8 --locale C "$DIR/sub/data" >/dev/null || exit 2
$as_postgres postgres -D "$DIR/sub/data" -p $((${PORT:-7400} - 1)) -k '' -F --wal_retrieve_retry_interval=300 2>"$DIR/sub.log" & PIDS=$!
sub() { q "$SUBSCRIBER" -c "$1"; }; ROWS="SELECT count(*) FROM t"
is_level() { for _ in {1..100}; do [ "$(sub "$ROWS")" = "$(sql "$ROWS")" ] && return; sleep 0.1; done; false; }
must "CREATE TABLE t (n int PRIMARY KEY)" "CREATE PUBLICATION p FOR TABLE t" "INSERT INTO t VALUES (0)"
eventually "the subscriber is up" 1 sub "SELECT 1"; sub "CREATE TABLE t (n int PRIMARY KEY)"
sub "CREATE SUBSCRIPTION s CONNECTION '$OLTP' PUBLICATION p" 2>/dev/null; is_level || exit 2

# The bucket stays as it is while $1 rows are added. Then the safekeepers' disks are lost.
lose_and_restore() { tm checkpoint >/dev/null 2>&1 || exit 2
    crash store-1; must "INSERT INTO t SELECT generate_series(1000001, 1000000 + $1)"; is_level || exit 2
    tm down --now >/dev/null 2>&1; rm -rf "$DIR"/c/nodes/safekeeper-*; tm restore >"$DIR/restore" 2>&1 || { cat "$DIR/restore"; exit 2; }; up; }
as_the_hint_says() { sub "ALTER SUBSCRIPTION s DISABLE"
    fails "the slot is invalid" "Drop the slot, make it again, and copy the tables anew" pg_recvlogical -d "$OLTP" -S s --start -n -f /dev/null
    drop_slots; slot s pgoutput; sub "TRUNCATE t"; sql "COPY t TO STDOUT" | sub "COPY t FROM STDIN"; is_level || exit 2
    sleep 1; ERRORS=$(grep -c ERROR "$DIR/sub.log"); sub "ALTER SUBSCRIPTION s ENABLE"; }

lose_and_restore 0; as_the_hint_says; must "INSERT INTO t SELECT generate_series(1, 100)"; is_level || exit 2; echo "ok: the control"
lose_and_restore 20000; as_the_hint_says; must "INSERT INTO t SELECT generate_series(101, 200)"; is_level && exit $FAILED
[ "$(grep -c ERROR "$DIR/sub.log")" = "$ERRORS" ] || { echo "ok: the subscriber is refused"; exit $FAILED; }
# Once the log is past the old position, the stream goes on as if nothing had happened.
must "SELECT pg_switch_wal()" "INSERT INTO t VALUES (201)"; eventually "a later commit comes" 1 sub "$ROWS WHERE n = 201"
bad "with no error, the subscriber has $(sub "$ROWS") of $(sql "$ROWS") rows. The slot: $(sql "SELECT wal_status, active FROM pg_replication_slots")"
exit 1
