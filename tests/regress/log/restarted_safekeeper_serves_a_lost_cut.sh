#!/bin/bash
# Bug: W147
# State: mended
# W147. Promised: one safekeeper's disk may "lose writes that it had confirmed", and a stale primary's writes never become visible.
# safekeeper-1 cuts a dead primary's commits off. Its disk keeps the new term's first writes and loses the later ones, from a place
# where a dead record follows on exactly. It restarts, and a pageserver asks it for that log.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/dead_tail.bash"
new_cluster; use_servers_programs; from=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()")
empty_commits() { echo "DO 'BEGIN FOR i IN 1..$1 LOOP PERFORM pg_current_xact_id(); ${2:-} COMMIT; END LOOP; END'"; }
dead_tail "$(empty_commits 20000 "INSERT INTO t SELECT ''stale'' WHERE i = 3000;")"
# Each record's position, and that of the one before.
links() { pg_waldump -p "$1/wal" -s "$from" 2>/dev/null | sed -n 's,.* lsn: 0/0*\([0-9A-F]*\). prev 0/0*\([0-9A-F]*\).*,\1 \2,p'; }
links "$DIR/before" >"$DIR/dead"; start safekeeper-1; tries=0
while :; do
    [ $((tries += 1)) -lt 60 ] || exit 2
    ask "$OLTP" -c "SELECT pg_logical_emit_message(true, 'p', repeat('x', $((RANDOM % 64))))" >/dev/null && within 30 "$IS_LEVEL" || exit 2
    joint=$(st "n['safekeeper-1']['flushed'][2:]")
    ! grep -qx "$joint $(links "$DISK" | tail -n 1 | cut -d ' ' -f 1)" "$DIR/dead" || break
done
read -ra paused < <(st "*n['pageserver-2']['pids']"); read -ra sound < <(st "*n['safekeeper-2']['pids'], *n['safekeeper-3']['pids']")
kill -9 "${paused[@]}"; stop store-1
X=$(ask "$OLTP" -c "INSERT INTO t SELECT 'second' FROM generate_series(1, 4000)" -c "SELECT pg_current_wal_lsn()") && within 30 "$IS_LEVEL" || exit 2
stop safekeeper-1 pageserver-1
segment=wal/$(printf '%08X%016X' 1 $((0x$joint >> 24))) offset=$((0x$joint % (1 << 24)))
dd if="$DIR/before/$segment" of="$DISK/$segment" bs=1M skip=$offset seek=$offset iflag=skip_bytes oflag=seek_bytes conv=notrunc status=none || exit 2
[ -z "${ALSO_LOST:-}" ] || rm "$DISK/$ALSO_LOST"
# A reader begins with any safekeeper. This pause makes it the first.
start store-1; kill -STOP "${sound[@]}"; start safekeeper-1 & start pageserver-2 & sleep 8; kill -CONT "${sound[@]}"; wait
got=$(notes_at "$X"); [ "$got" = "first second" ] || bad "the commits up to $X are 'first second', and rows-at gives '$got'"
within 30 "$IS_LEVEL" && ! grep -q stale "$DISK/$segment" || bad "safekeeper-1 is not mended"
exit $FAILED
