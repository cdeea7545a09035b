#!/bin/bash
# shellcheck disable=SC2010
# Bug: C735
# State: open
# CI: no, since it measures, and needs four cores of its own
# Promised: "Every commit comes at least once"; "peek, and then call pg_replication_slot_advance" (docs/stream.md);
# for a slot that is behind, "Start its consumer" (docs/runbook.md).
# What happens: a consumer that polls so is away for about a minute, and the safekeepers trim its WAL. From then on each of its calls lists
# and downloads the bucket's log anew, which takes seconds where it took milliseconds. It reads less than is written, and falls ever further behind.
# The controls: the same consumer keeps up with a slot that it never left, and a streaming one catches up after the same pause.
. "$(dirname "$0")/../lib.sh"
up --set wal_level=logical --store-latency "${LATENCY:-2s..5s}"; use_servers_programs
q "$OLTP" -c "CREATE TABLE t (id bigserial PRIMARY KEY, v text); ALTER TABLE t ALTER v SET STORAGE PLAIN" \
    -c "SELECT pg_create_logical_replication_slot(s, 'test_decoding') FROM unnest('{steady,polled,streamed}'::text[]) s" >/dev/null || exit 2
echo "INSERT INTO t (v) VALUES (repeat('x', 2000))" >"$DIR/load"
pgbench -n -f "$DIR/load" -c 4 -R 500 -T 400 "$OLTP" >/dev/null 2>&1 & JOBS=$!
also_stop() { kill $JOBS; }

# consume SLOT: up to 5,000 changes a call. It notes how many each round brought, and its seconds.
consume() { exec "$PY" - "$OLTP" "$1" >"$DIR/$1.log" 2>&1 <<'END'
import sys, time, psycopg
session, slot = psycopg.connect(sys.argv[1], autocommit=True), sys.argv[2]
while True:
    began = time.time()
    count, last = session.execute("SELECT count(*), max(lsn) FROM pg_logical_slot_peek_changes(%s, NULL, 5000)", [slot]).fetchone()
    if count: session.execute("SELECT pg_replication_slot_advance(%s, %s)", [slot, last])
    print(f"{count} changes in {time.time() - began:.2f} s", flush=True)
    if count < 5000: time.sleep(0.5)
END
}
behind() { q "$OLTP" -c "SELECT (pg_current_wal_lsn() - confirmed_flush_lsn)::int8 >> 20 FROM pg_replication_slots WHERE slot_name = '$1'"; }
oldest() { ls "$DIR"/c/nodes/safekeeper-?/wal | grep -E '^[0-9A-F]{24}$' | sort | head -n 1; }
consume steady & JOBS+=" $!"

needed=$(q "$OLTP" -c "SELECT pg_walfile_name(restart_lsn + 16777216) FROM pg_replication_slots WHERE slot_name = 'polled'"); start=$SECONDS
until [[ $(oldest) > $needed ]]; do sleep 1; [ $((SECONDS - start)) -lt 200 ] || { echo "the safekeepers have kept the WAL"; break; }; done
before=$(behind polled); echo "After a pause of $((SECONDS - start)) s, both are $before MB behind."
consume polled & JOBS+=" $!"
pg_recvlogical -d "$OLTP" -S streamed --start -f /dev/null -F 1 -s 1 & JOBS+=" $!"
for _ in {1..60}; do sleep 1; [ "$(behind polled)" -gt 8 ] || [ "$(behind streamed)" -gt 8 ] || break; done

for slot in steady streamed polled; do echo "$slot: $(behind $slot) MB behind. $(tail -n 3 "$DIR/$slot.log" 2>/dev/null | paste -sd,)"; done
[ "$(behind steady)" -le 8 ] && [ "$(behind streamed)" -le 8 ] || exit 2
[ "$(behind polled)" -lt "$before" ] || bad "after a minute of polling, the consumer is further behind than when it came back"
exit $FAILED
