#!/bin/bash
# shellcheck disable=SC2046
# Bug: C739
# State: open
# CI: no, since it waits for minutes to show the bug
# Promised (docs/promises.md): damaged bytes are mended from a replica, and a cluster whose nodes were all killed starts in any order.
# What happens: safekeeper-1 once had to cut a dead primary's log. Where it did so, a bit flips in one record, and in another record on
# safekeeper-2, while safekeeper-3 lags. Each has the record that the other lacks, and neither is ever mended. No primary is elected.
# The control is CONTROL=1: the same faults, but that no log was cut there.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
up --query-nodes 0 --set shared_buffers=128MB; q "$OLTP" -c "CREATE TABLE t (note text)" || exit 2
# Only safekeeper-1 gets this log, and the next primary is elected without it.
mkfifo "$DIR/session"; q "$OLTP" <"$DIR/session" >/dev/null 2>&1 & exec 7>"$DIR/session"
echo "BEGIN; SELECT 1;" >&7; sleep 1
primaries=$(pids primary-1 primary-2); first=$(pids safekeeper-1); kill -9 $(pids safekeeper-2 safekeeper-3)
[ -n "${CONTROL:-}" ] || echo "INSERT INTO t SELECT 'dead-' || repeat('x', 900) FROM generate_series(1, 500); COMMIT;" >&7
sleep 1; kill -9 $primaries $first 2>/dev/null; exec 7>&-; sleep 1
[ -n "${CONTROL:-}" ] || grep -qa dead-xxx "$DIR"/c/nodes/safekeeper-1/wal/0* || exit 2
launch safekeeper-2 safekeeper-3 primary-1 primary-2; ask_within 90 "INSERT INTO t VALUES ('')" || exit 2
launch safekeeper-1; end=$((SECONDS + 60)); until [ "$(st "n['safekeeper-1']['state']")" = up ]; do [ $SECONDS -lt $end ] && sleep 0.3 || exit 2; done

crash safekeeper-3; ask_within 30 "INSERT INTO t SELECT 'mark-' || g || '-' || repeat('y', 900) FROM generate_series(1, 200) g" || exit 2
sleep 1; tm down --now >/dev/null 2>&1
for i in 1 2; do
    IFS=: read -r file at _ < <(grep -Haob "mark-$((200 - i * 70))-" "$DIR"/c/nodes/safekeeper-$i/wal/0*) || exit 2
    printf l | dd of="$file" bs=1 seek="$at" conv=notrunc status=none
done
launch store-1 safekeeper-{1,2,3} pageserver-{1,2} primary-{1,2} gateway-1
got=$(ask_within "${PATIENCE:-60}" "SELECT count(*) FROM t WHERE note LIKE 'mark-%'")
[ "$got" = 200 ] || { bad "after ${PATIENCE:-60} s, the 200 rows are read as: ${got:-no answer}"; problems; grep -h "damaged\|whole again" "$DIR"/c/logs/safekeeper-*.log | tail -n 5; }
exit $FAILED
