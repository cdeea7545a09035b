#!/bin/bash
# Bug: L78
# State: mended
# Promised: one safekeeper's disk may "lose writes that it had confirmed". No history forks, and the bucket alone brings the database back.
# The fault is that of kept_progress_vouches_for_a_stale_primarys_log.sh, and the pageserver that reads the dead log is the uploader.
# The cluster then refuses all writes, and "restore --to", which its status advises, fails.
# Control: the disk loses "progress" too.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../lib/dead_tail.bash"
also_stop() { "$BIN" down --now --dir "$DIR/copy"; rm -rf "$DIR/copy"; }

# Takes the files that go back. Sets GOT and REFUSAL.
trial() { new_cluster; tm checkpoint >/dev/null 2>&1 || exit 2; stop pageserver-2
    dead_tail "BEGIN; INSERT INTO t VALUES ('stale'); COMMIT; CREATE TABLE more AS SELECT generate_series(1, 20000)"
    stop store-1
    X=$(ask "$OLTP" -c "INSERT INTO t VALUES ('second')" -c "SELECT pg_current_wal_lsn()") || exit 2
    ask "$OLTP" -c "INSERT INTO t SELECT 'second' FROM generate_series(1, 100)" || exit 2
    start safekeeper-1; within 30 "$IS_LEVEL" || exit 2; sleep 0.5
    stop safekeeper-1 pageserver-1; lose "$@"; start safekeeper-1 store-1

    # A reader begins with any safekeeper. This pause makes it the first.
    local sound; read -ra sound < <(st "*n['safekeeper-2']['pids'], *n['safekeeper-3']['pids']")
    kill -STOP "${sound[@]}"; start pageserver-2 & sleep 3; kill -CONT "${sound[@]}"; wait $!
    within 90 "int((n['pageserver-2']['archived'] or '0/0')[2:], 16) >= 0x${X#*/}" || exit 2
    start pageserver-1; within 30 "n['pageserver-1']['state'] == 'up'"; sleep 4
    REFUSAL=$(ask "$OLTP" -c "INSERT INTO t VALUES ('third')" | head -n 1)
    { tm restore --to "$X" --into "$DIR/copy" --port $((${PORT:-7400} + 100)) && "$BIN" up --detach --dir "$DIR/copy"; } >"$DIR/out" 2>&1 || { GOT=$(tail -n 1 "$DIR/out"); return; }
    GOT=$(ask "$("$BIN" status --json --dir "$DIR/copy" | python3 -c "import json, sys; print(json.load(sys.stdin)['oltp_url'])")" -c "SELECT note FROM t GROUP BY 1 ORDER BY 1" | xargs -d '\n')
    also_stop >/dev/null 2>&1; }
trial wal control progress; [ "$GOT$REFUSAL" = "first second" ] || { echo "the control failed: $GOT $REFUSAL"; exit 2; }
trial wal control
[ -z "$REFUSAL" ] || bad "a write gets: $REFUSAL"
[ "$GOT" = "first second" ] || bad "the commits up to $X are 'first second', and a copy from the bucket gives '$GOT'"
exit $FAILED
