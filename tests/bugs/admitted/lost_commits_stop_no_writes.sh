#!/bin/bash
# Promised: a loss that cannot be prevented stops writes, and shows in the status, once a node that knows better answers.
# Every machine but $WITNESS's goes back with its memory, and so does the bucket. That one is paused, and safekeeper-3 away, until a primary has been elected.
# Control: the write before it returns. Emptying its directory gives the commit up, and writes go on.
# Cases: WITNESS=safekeeper-3, WITNESS=pageserver-2
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/nodes.inc"
up --query-nodes 0; q "$OLTP" -c "CREATE TABLE t (note text)" || exit 2
memory=("$(imprint safekeeper-1)" "$(imprint safekeeper-2)")
tm down --now 2>/dev/null; cp -a --sparse=always "$DIR/c" "$DIR/old"; mkdir "$DIR/memory"; cp -p "${memory[@]}" "$DIR/memory" || exit 2
up; ask_within 60 "INSERT INTO t SELECT 'b' FROM generate_series(1, 1000)" && tm checkpoint >/dev/null 2>&1 || exit 2
witness=$(st "n['${WITNESS:=safekeeper-3}']['pids'][0]"); read -ra others < <(st "*[p for k, x in n.items() if k != '$WITNESS' for p in x['pids']]")
kill -STOP "$witness"; kill -9 "${others[@]}"; sleep 1
rm -r "$DIR/old/nodes/$WITNESS"; mv "$DIR/c/nodes/$WITNESS" "$DIR/old/nodes"; mv "$DIR/c" "$DIR/lost"; mv "$DIR/old" "$DIR/c"; cp -p "$DIR"/memory/* /dev/shm/
for it in store-1 safekeeper-{1,2} pageserver-{1,2} primary-{1,2} gateway-1; do [ "$it" = "$WITNESS" ] || launch "$it"; done
ask_within 120 "INSERT INTO t VALUES ('c')" || exit 2
kill -CONT "$witness"
end=$((SECONDS + 40)); until [[ $(problems) = *'writes are refused'* ]]; do [ $SECONDS -lt $end ] && sleep 0.3 || break; done
problems
if ask "INSERT INTO t VALUES ('d')"; then bad "writes go on, and the table has: $(ask "$NOTES")"; exit 1; fi
# A pageserver may have put its history in the bucket by now.
[ "$WITNESS" = safekeeper-3 ] || exit 0
crash safekeeper-3; rm -r "$DIR"/c/nodes/safekeeper-3/*; launch safekeeper-3
ask_within 120 "INSERT INTO t VALUES ('e')" || bad "writes do not go on after the commit was given up"
exit $FAILED
