#!/bin/bash
# Bug: B12
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# P73: "A restore that is interrupted can be run again" (docs/restore.md).
# One that is killed in its last moments cannot: the second run fails, and says "nothing is lost" although commits
# were given up. `up` then works, so this misleads the operator and loses nothing more.
up
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 AS i" && tm checkpoint >/dev/null 2>&1 || exit 2
for DELAY in 0.02 0.04 0.06 0.08 0.1 0.15 0.2 0.3; do
    tm store-faults --stall >/dev/null 2>&1
    q "$OLTP" -c "INSERT INTO t VALUES (2)" || exit 2
    tm down --now >/dev/null 2>&1; rm -r "$DIR"/c/nodes/safekeeper-*; : >"$DIR/first"
    "$BIN" restore --dir "$DIR/c" >/dev/null 2>"$DIR/first" & RESTORE=$!
    until [[ $(<"$DIR/first") == *reaches* ]] || ! kill -0 $RESTORE 2>/dev/null; do :; done
    sleep $DELAY; kill -9 $RESTORE 2>/dev/null; wait $RESTORE 2>/dev/null; FIRST=$?
    echo "after $DELAY s the first restore ended with $FIRST: $(tail -n 1 "$DIR/first")"
    if [ $FIRST != 0 ]; then tm restore >/dev/null 2>"$DIR/second" || bad "the second was refused: $(tail -n 1 "$DIR/second")"; fi
    up
    [ $FAILED = 0 ] || { echo "rows of the commit that was given up: $(q "$OLTP" -c "SELECT count(*) FROM t WHERE i = 2")"; break; }
done
exit $FAILED
