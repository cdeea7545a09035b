#!/bin/bash
# Bug: B203
# State: open
# B203 rest. Promised: a safekeeper whose disk has lost writes catches up.
# After a handover, safekeeper-1 trims its log beyond the new term's beginning, and its disk loses the new "control".
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/dead_tail.bash"
UP="--query-nodes 0" new_cluster; mkdir "$DIR/before"; cp -a "$DISK/control" "$DIR/before"
tm handover >/dev/null 2>&1 || exit 2; end=$((SECONDS + 60))
while [ -e "$DISK/wal/000000010000000000000002" ]; do
    [ $SECONDS -lt $end ] && ask "$OLTP" -c "SELECT pg_switch_wal()" -c "INSERT INTO t VALUES ('second')" >/dev/null && tm checkpoint >/dev/null 2>&1 || exit 2
done
stop safekeeper-1; lose control; start safekeeper-1 &
within 20 "$IS_LEVEL" || bad "safekeeper-1 does not catch up: $(problems)"
exit $FAILED
