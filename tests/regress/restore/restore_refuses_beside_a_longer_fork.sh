#!/bin/bash
# Bug: B243
# State: mended
# CI: no
# Promised: if most safekeepers' disks were rolled back, `restore` goes on from the bucket. The runbook sends there when "writes are refused
# because the bucket is of another history". All machines go back with their memory while the store is away, and only the bucket has the row 'b'.
# The new primary's own first records make its log longer than the bucket's. `restore` then said that nothing is lost and to run `up`.
# Right: it goes on, or says that the histories differ and how to go on. Control: ROWS=10000 makes the bucket's log the longer one.
# STOPPED=1 stops the cluster first.
# Cases: STOPPED=, STOPPED=1
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/nodes.inc"; . "$HERE/lib/going_back.inc"
begin; snapshot safekeeper-{1,2,3} pageserver-{1,2}
ask_within 60 "INSERT INTO t SELECT 'b' FROM generate_series(1, ${ROWS:-1})" && tm checkpoint >/dev/null 2>&1 || exit 2
crash store-1 safekeeper-{1,2,3} "${REST[@]}"; go_back with_memory; launch safekeeper-{1,2,3} "${REST[@]}"
ask_within 90 "$NOTES" || exit 2
launch store-1
end=$((SECONDS + 60)); until [[ $(problems) = *'writes are refused'* ]]; do [ $SECONDS -lt $end ] && sleep 0.3 || exit 2; done
problems
[ -z "${STOPPED:-}" ] || tm down --now 2>/dev/null || exit 2
if ! tm restore 2>"$DIR/err"; then
    grep -q "different histories" "$DIR/err" || bad "$(cat "$DIR/err")"
    tm down --now 2>/dev/null; mkdir "$DIR/away"; mv "$DIR"/c/nodes/{safekeeper,pageserver,primary}-* "$DIR/away"
    tm restore || bad "its advice cannot be followed"
fi
timeout 40 "$BIN" up --detach --dir "$DIR/c" >/dev/null
[ "$(ask "$NOTES")" = "a b" ] || bad "the bucket has a and b, and the table has: $(ask "$NOTES")"
ask_within 10 "INSERT INTO t VALUES ('c')" || bad "writes are still refused"
exit $FAILED
