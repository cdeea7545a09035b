#!/bin/bash
# Bug: L5
# State: mended
# "An acknowledged commit is never lost". The bucket loses a round's changes and its log, the uploader its disk, and the follower both copies
# of its catalog. The follower's own files have those changes. Right: the rows are read, and the bucket gets them back.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
BUCKET=$DIR/c/bucket; FOLLOWER=$DIR/c/nodes/pageserver-2
objects() { find "$BUCKET"/pages/0 "$BUCKET/log" -name 'changes-*' -o -name '*.zst' | sort; }
end_in() { find "$1" -name 'changes-*' -printf '%f\n' | cut -d- -f3 | sort | tail -1; }
up --memory-table 1MB --query-nodes 0
[ -z "${RESTORED:-}" ] || { tm down 2>/dev/null && rm -r "$DIR/c/nodes" && up; } || exit 2
q "$OLTP" -c "CREATE TABLE t AS SELECT 0 AS n" -c "CREATE TABLE filler (n int)" && tm checkpoint >/dev/null 2>&1 || exit 2
crash pageserver-2; BEFORE=$(objects)
q "$OLTP" -c "INSERT INTO t SELECT generate_series(1, 100000)" && tm checkpoint >/dev/null 2>&1 && tm store-faults --stall >/dev/null 2>&1 || exit 2
start pageserver-2; SECONDS=0
until [[ $(end_in "$FOLLOWER") > $(end_in "$BUCKET/pages") ]]; do
    [ $SECONDS -lt 60 ] && q "$OLTP" -c "INSERT INTO filler SELECT generate_series(1, 10000)" || exit 2; sleep 0.3
done
crash pageserver-1 pageserver-2 primary-1 primary-2 store-1
comm -13 <(echo "$BEFORE") <(objects) | xargs rm && rm -r "$DIR/c/nodes/pageserver-1" && truncate -s 9 "$FOLLOWER"/catalog{,.spare} || exit 2
start store-1; tm store-faults --clear >/dev/null 2>&1; start pageserver-2 primary-1 primary-2
SUM="SELECT count(*), sum(n) FROM t"
[ "$(ask_within 40 "$SUM")" = "100001|5000050000" ] || { bad "no answer in 40 s: $(problems)"; exit 1; }
for _ in {1..200}; do [ -d "$FOLLOWER/aside" ] || break; sleep 0.3; done
crash pageserver-2 primary-1 primary-2; rm -r "$FOLLOWER" "$DIR"/c/nodes/primary-*; start pageserver-1 primary-1
[ "$(ask_within 40 "$SUM")" = "100001|5000050000" ] || bad "the bucket has not got them back: $(problems)"
exit $FAILED
