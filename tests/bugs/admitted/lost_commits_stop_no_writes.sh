#!/bin/bash
# Promised: a loss that cannot be prevented stops writes, and shows in the status, once a safekeeper that knows better answers.
# Every machine but safekeeper-3's goes back with its memory, and so does the bucket. safekeeper-3 stays away until a primary has been elected.
# Control: the write before it returns. Emptying its directory gives the commit up, and writes go on.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/nodes.inc"
up --query-nodes 0; q "$OLTP" -c "CREATE TABLE t (note text)" || exit 2
memory=("$(imprint safekeeper-1)" "$(imprint safekeeper-2)")
tm down --now 2>/dev/null; cp -a --sparse=always "$DIR/c" "$DIR/old"; mkdir "$DIR/memory"; cp -p "${memory[@]}" "$DIR/memory" || exit 2
up; ask_within 60 "INSERT INTO t VALUES ('b')" && tm checkpoint >/dev/null 2>&1 || exit 2
tm down --now 2>/dev/null
rm -r "$DIR/old/nodes/safekeeper-3"; mv "$DIR/c/nodes/safekeeper-3" "$DIR/old/nodes"; rm -r "$DIR/c"; mv "$DIR/old" "$DIR/c"; cp -p "$DIR"/memory/* /dev/shm/
launch store-1 safekeeper-{1,2} pageserver-{1,2} primary-{1,2} gateway-1
ask_within 120 "INSERT INTO t VALUES ('c')" || exit 2
launch safekeeper-3
end=$((SECONDS + 40)); until [[ $(problems) = *'writes are refused'* ]]; do [ $SECONDS -lt $end ] && sleep 0.3 || break; done
problems
if ask "INSERT INTO t VALUES ('d')" && [[ $(ask "$NOTES") != "b c d" ]]; then bad "writes go on, and the table has: $(ask "$NOTES")"; exit 1; fi
crash safekeeper-3; rm -r "$DIR"/c/nodes/safekeeper-3/*; launch safekeeper-3
ask_within 120 "INSERT INTO t VALUES ('e')" || bad "writes do not go on after the commit was given up"
exit $FAILED
