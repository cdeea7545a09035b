#!/bin/bash
# Bug: L54
# State: mended
# repair/README.md: an image that no replica has comes back from "the layers beneath it, while its position is after the oldest".
# Small relations share an image, and after `reshard` two shards have it. Both objects and all files of it are lost.
# Right: every row is read, and the bucket is whole again, so that emptied replicas need make nothing.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
SUM="SET enable_seqscan = off; SELECT 0 $(printf '+ (SELECT count(*) FROM t%d WHERE id > 0)' {1..8})"
NODES=(pageserver-{1..4} primary-{1,2})
up; tm checkpoint --compact >/dev/null 2>&1 || exit 2
find "$DIR/c/bucket/pages" -name 'images-*' -printf '%f\n' >"$DIR/before"
for i in {1..8}; do echo "CREATE TABLE t$i (id int PRIMARY KEY); INSERT INTO t$i SELECT generate_series(1, 1000);"; done | q "$OLTP" || exit 2
tm checkpoint --compact >/dev/null 2>&1 && tm reshard 2 >/dev/null 2>&1 || exit 2
crash "${NODES[@]}"; rm -r "$DIR"/c/nodes/pageserver-[1-4]
find "$DIR/c/bucket/pages" -name 'images-*' | grep -vFf "$DIR/before" | xargs rm || exit 2
start "${NODES[@]}"
[ "$(ask_within 45 "$SUM")" = 8000 ] || { bad "no answer in 45 s: $(problems)"; exit 1; }
end=$((SECONDS + 90))
until tm verify >"$DIR/told" 2>&1; do [ $SECONDS -lt $end ] && sleep 1 || { bad "$(tail -n 1 "$DIR/told")"; exit 1; }; done
crash "${NODES[@]}"; rm -r "$DIR"/c/nodes/pageserver-[1-4]; start "${NODES[@]}"
[ "$(ask_within 45 "$SUM")" = 8000 ] || bad "the layers that stand in are not read: $(problems)"
exit $FAILED
