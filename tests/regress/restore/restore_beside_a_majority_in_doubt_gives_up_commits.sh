#!/bin/bash
# Bug: L31
# State: mended
# A restore has closed the epoch when two safekeepers return from a reboot, and wait for the third, whose disk is lost. No term can
# be won, and they have acknowledged commits that they do not know to be committed. Run again, it must keep those.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
for _ in 1 2; do
    up --replicas 1 --primaries 1 --query-nodes 0; q "$OLTP" -c "CREATE TABLE t (n int)" && tm checkpoint >/dev/null 2>&1 || exit 2
    read -ra ALL < <(pids safekeeper-{1,2,3} primary-1); IMPRINTS=("$(imprint safekeeper-1)" "$(imprint safekeeper-2)")
    for w in {1..8}; do seq -f "INSERT INTO t VALUES (%.0f) RETURNING n;" "${w}00000" "${w}99999" | q "$OLTP" >"$DIR/acknowledged.$w" 2>/dev/null & done
    until [ "$(cat "$DIR"/acknowledged.* | wc -l)" -gt 1000 ]; do sleep 0.1; done
    kill -9 "${ALL[@]}" 2>/dev/null; tm down --now 2>/dev/null; wait
    rm -r "${IMPRINTS[@]}" "$DIR/c/nodes/safekeeper-3" && mkdir -p "$DIR/c/bucket/epochs/closed" && echo >"$DIR/c/bucket/epochs/closed/0" || exit 2
    tm restore >/dev/null || exit 2
    up; LOST=$(comm -23 <(sort "$DIR"/acknowledged.*) <(q "$OLTP" -c "TABLE t" | sort) | wc -l); finish
    [ "$LOST" = 0 ] || bad "$LOST acknowledged rows are lost"
done
exit $FAILED
