#!/bin/bash
# Bug: L61
# State: mended
# Promised: a loss that cannot be prevented stops writes, and shows in the status, once a node that knows better answers.
# Two safekeepers go back with their memory. Of those who know of a commit, $WITNESS is paused, or down if $RESTARTED, until a primary has been elected, and the rest are lost.
# Control: the write before it returns. Emptying its directory gives the commit up, and writes go on.
# Cases: WITNESS=safekeeper-3, WITNESS=safekeeper-3 RESTARTED=1, WITNESS=pageserver-2
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
up --query-nodes 0 ${MEMORY_TABLE:+--memory-table "$MEMORY_TABLE"}; q "$OLTP" -c "CREATE TABLE t (note text)" || exit 2
memory=("$(imprint safekeeper-1)" "$(imprint safekeeper-2)")
crash store-1 safekeeper-1 safekeeper-2; mkdir "$DIR/old" "$DIR/memory"
cp -a --sparse=always "$DIR"/c/nodes/safekeeper-{1,2} "$DIR/old" && cp -p "${memory[@]}" "$DIR/memory" || exit 2
launch safekeeper-{1,2}; ask_within 120 "INSERT INTO t SELECT 'b' FROM generate_series(1, ${ROWS:-1000})" || exit 2
end=$((SECONDS + 60))
until [ "$(st "{n['safekeeper-3']['commit'], n['pageserver-2']['consumed']} == {x['commit'] for x in n.values() if x['state'] == 'leading'}")" = True ]; do
    [ $SECONDS -lt $end ] && sleep 0.2 || exit 2
done
witness=$(st "n['${WITNESS:=safekeeper-3}']['pids'][0]"); read -ra others < <(st "*[p for k, x in n.items() if k != '$WITNESS' for p in x['pids']]")
kill -STOP "$witness"; kill -9 "${others[@]}" ${RESTARTED:+"$witness"}; sleep 1
for it in safekeeper-{1,2} pageserver-{1,2}; do [ "$it" = "$WITNESS" ] || rm -r "${DIR:?}/c/nodes/$it"/*; done
cp -a "$DIR"/old/* "$DIR/c/nodes"; cp -p "$DIR"/memory/* /dev/shm/
for it in store-1 safekeeper-{1,2} pageserver-{1,2} primary-{1,2} gateway-1; do [ "$it" = "$WITNESS" ] || launch "$it"; done
ask_within 120 "INSERT INTO t VALUES ('c')" || exit 2
if [ -n "${RESTARTED:-}" ]; then launch "$WITNESS"; else kill -CONT "$witness"; fi
end=$((SECONDS + 40)); until [[ $(problems) = *'writes are refused'* ]]; do [ $SECONDS -lt $end ] && sleep 0.3 || break; done
problems
if ask "INSERT INTO t VALUES ('d')"; then bad "writes go on, and the table has: $(ask "$NOTES")"; exit 1; fi
# A pageserver may have put its history in the bucket by now.
[ "$WITNESS" = safekeeper-3 ] || exit 0
crash safekeeper-3; rm -r "$DIR"/c/nodes/safekeeper-3/*; launch safekeeper-3
ask_within 120 "INSERT INTO t VALUES ('e')" || bad "writes do not go on after the commit was given up"
exit $FAILED
