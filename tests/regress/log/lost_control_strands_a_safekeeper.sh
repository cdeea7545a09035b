#!/bin/bash
# Bug: B203
# State: mended
# CI: no
# Promised: a safekeeper whose disk has lost writes catches up.
# After a handover and a commit, safekeeper-1's disk loses the new "control" and keeps the rest. It never follows a leader again.
# Control: the whole directory goes back.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../lib/dead_tail.bash"

trial() { new_cluster
    stop safekeeper-1; cp -a "$DISK" "$DIR/before"; start safekeeper-1
    tm handover >/dev/null 2>&1 && ask "$OLTP" -c "INSERT INTO t VALUES ('second')" && within 30 "$IS_LEVEL" || exit 2
    stop safekeeper-1; lose "$@"; start safekeeper-1
    ask "$OLTP" -c "INSERT INTO t VALUES ('third')" || exit 2
    within 20 "$IS_LEVEL"; }
trial wal control progress || { echo "the control failed"; exit 2; }
trial control || bad "safekeeper-1 does not catch up: $(grep WARN "$DIR/c/logs/safekeeper-1.log" | tail -n 1)"
exit $FAILED
