#!/bin/bash
# Bug: W147
# State: mended
# Promised: one safekeeper's disk may "lose writes that it had confirmed", and a stale primary's writes never become visible.
# safekeeper-1 cuts a dead primary's last commits off, and its disk loses the writes to that segment while it goes on running.
# A pageserver that was paused in the new term then asks it for log, at a position where a dead commit happens to end too.
# Control: no write is lost.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../lib/dead_tail.bash"

# Takes the files that go back. Sets GOT.
trial() { new_cluster; use_servers_programs
    local from paused sound tries=0; from=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()")
    dead_tail "DO 'BEGIN FOR i IN 1..5000 LOOP PERFORM pg_current_xact_id(); INSERT INTO t SELECT ''stale'' WHERE i = 500; COMMIT; END LOOP; END'"
    pg_waldump -p "$DIR/before/wal" -s "$from" 2>/dev/null | sed -n 's,.* lsn: 0/0*\([0-9A-F]*\).*,0/\1,p' >"$DIR/beginnings"
    start safekeeper-1

    # About one position in five will do.
    until grep -qx "$(st "n['pageserver-2']['consumed']")" "$DIR/beginnings" && [ $tries -gt 0 ]; do
        [ $((tries += 1)) -lt 60 ] || exit 2
        ask "$OLTP" -c "SELECT pg_logical_emit_message(true, 'p', repeat('x', $((RANDOM % 64))))" >/dev/null || exit 2; sleep 0.3
    done
    read -ra paused < <(st "*n['pageserver-2']['pids']"); read -ra sound < <(st "*n['safekeeper-2']['pids'], *n['safekeeper-3']['pids']")
    kill -STOP "${paused[@]}"; sleep 2
    X=$(ask "$OLTP" -c "INSERT INTO t SELECT 'second' FROM generate_series(1, 1000)" -c "SELECT pg_current_wal_lsn()") || exit 2
    ask "$OLTP" -c "INSERT INTO t SELECT 'second' FROM generate_series(1, 100)" && within 30 "$IS_LEVEL" || exit 2
    lose "$@"

    # A reader asks the other safekeepers after 20 ms.
    kill -STOP "${sound[@]}"; kill -CONT "${paused[@]}"; sleep 2; kill -CONT "${sound[@]}"; sleep 1
    stop pageserver-1; GOT=$(notes_at "$X"); }
trial; [ "$GOT" = "first second" ] || { echo "the control failed: $GOT"; exit 2; }
trial wal; [ "$GOT" = "first second" ] || bad "the commits up to $X are 'first second', and rows-at gives '$GOT'"
exit $FAILED
