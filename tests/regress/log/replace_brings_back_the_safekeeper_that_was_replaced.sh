#!/bin/bash
# Bug: B191
# State: mended
# CI: no
# A safekeeper whose disk has failed is replaced. The command is interrupted, and the change goes on. The next `replace`, of another one,
# takes the one that was thrown out for its new safekeeper. Control: the first command is not interrupted.
. "$(dirname "$0")/../lib.sh"
run() { tm down --now 2>/dev/null; rm -rf "$DIR/c"; up
    q "$OLTP" -c "CREATE TABLE t AS SELECT 1 a" && tm node stop safekeeper-1 2>/dev/null && tm store-faults --latency 2s..2s >/dev/null 2>&1 || exit 2
    "$BIN" --dir "$DIR/c" safekeepers replace safekeeper-1 >/dev/null 2>"$DIR/said" & local pid=$!
    until grep -qs "safekeeper-2, safekeeper-3, safekeeper-4\.$" "$DIR/said"; do kill -0 $pid || exit 2; sleep 0.1; done; sleep 1
    [ "$1" = whole ] || kill $pid
    wait $pid; tm store-faults --clear >/dev/null 2>&1; q "$OLTP" -c "INSERT INTO t VALUES (2)" || exit 2
    MEMBERS=$(timeout 30 "$BIN" --dir "$DIR/c" safekeepers replace safekeeper-2 2>"$DIR/said"); echo "$1: ${MEMBERS:-$(tail -1 "$DIR/said")}"
    [ "$MEMBERS" = "safekeeper-3, safekeeper-4, safekeeper-5" ]; }
run whole || exit 2
run interrupted || bad "the second replacement did not make a new safekeeper"
exit $FAILED
