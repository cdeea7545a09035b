#!/bin/bash
# Bug: W709 C829
# State: mended
# Cases: PG=15, PG=18
# Promised: every commit comes at least once. What happened: a consumer brought its parent's position to a branch, whose stream passed over all before it.
# It is refused before and after the branch's log has come that far, and after a failover. The controls: positions that the slot has given are taken,
# though none was confirmed, after its stream has ended and after a failover in the middle of it.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/slots.sh"
READER=; also_stop() { kill -9 "$READER"; "$BIN" down --now --dir "$DIR/parent"; }
small_up --set wal_level=logical --query-nodes 0 --replicas 1
must "CREATE TABLE t (n int)" "CREATE TABLE filler (n int)"; slot own
now() { sql "SELECT pg_current_wal_lsn()"; }
start_at() { timeout 120 pg_recvlogical -d "$OLTP" -S "$1" --start -n -f - -I "$2" -E "$(now)"; }
rows_from() { start_at "$@" | rows_in; }
is_refused() { fails "$1" "has not given the position" start_at s "$FOREIGN"; }
is_free() { eventually "the slot is free" 0 sql "SELECT count(*) FROM pg_replication_slots WHERE active"; }
# It confirms nothing, so its slot stays where it is.
read_until() { pg_recvlogical -d "$OLTP" -S s --start -n -F 0 -s 0 -f "$DIR/got" 2>/dev/null & READER=$!
    must "INSERT INTO t VALUES ($1)"; eventually "$1 is streamed" 1 grep -scm 1 ":$1\$" "$DIR/got"; }

fails "a position beyond the log is refused" "has not given the position" start_at own 7/0
must "INSERT INTO t VALUES (1)"; seeded=$(now); must "INSERT INTO t VALUES (2)"
expect "a cluster with one history starts anywhere in it" 2 rows_from own "$seeded"

at=$(tm checkpoint 2>/dev/null) && must "INSERT INTO filler SELECT generate_series(1, 50000)" && FOREIGN=$(now) && tm down 2>/dev/null || exit 2
mv "$DIR/c" "$DIR/parent"
"$BIN" branch create b --dir "$DIR/parent" --at "$at" --into "$DIR/c" --port $((${PORT:-7400} + 100)) >/dev/null || exit 2
OLTP=$(st "s['oltp_url']"); slot s; must "INSERT INTO t VALUES (3)"
is_refused "while the log is short"
must "INSERT INTO filler SELECT generate_series(1, 100000)"; expect "the log has passed it" t sql "SELECT pg_current_wal_lsn() > '$FOREIGN'"
is_refused "once the log has passed it"
failover; is_refused "after a failover"

read_until 4; given=$(now); kill -9 "$READER"; is_free
failover; must "INSERT INTO t VALUES (5)"
expect "a position of a stream that has ended" 5 rows_from s "$given"; is_free
read_until 6; given=$(now); failover; is_free; must "INSERT INTO t VALUES (7)"
expect "a position of a stream that a failover has ended" 7 rows_from s "$given"; is_free

slot debezium; must "INSERT INTO t VALUES (10)"; snapshot=$(now); must "INSERT INTO t VALUES (11)"
expect "a position that the primary has told, as at Debezium's snapshot" 11 rows_from debezium "$snapshot"

slot skipping; must "INSERT INTO t VALUES (8)"; wanted=$(sql "SELECT pg_current_wal_flush_lsn()"); must "INSERT INTO t VALUES (9)" "SELECT pg_replication_slot_advance('skipping', '$wanted')"
expect "the hint's way to skip commits" 9 rows_from skipping "$wanted"
exit "$FAILED"
