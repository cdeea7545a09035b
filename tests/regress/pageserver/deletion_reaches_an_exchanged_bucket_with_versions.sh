#!/bin/bash
# Bug: L23
# State: open
# "Two histories never mix." As outside_bucket_is_exchanged_under_a_deletion.sh, with a bucket that keeps versions and takes no witness, as S3.
# Right: the older copy gets none of the deletions. As it is, a restore has to take them back.
# Race: the sweep must have come as far as its deletion when the bucket is exchanged.
. "$(dirname "$0")/../lib.sh"
s3; up --replicas 1 --primaries 1 --query-nodes 0 --store s3://bucket/ours
objects() { find "$DIR/older/objects" -type f -not -name '*staged*' | sort; }
HOLD=$DIR/c/nodes/pageserver-1/hold-transcoder
q "$OLTP" -c "CREATE TABLE t AS SELECT 0 AS n" && tm checkpoint >/dev/null 2>&1 && tm down 2>/dev/null || exit 2
cp -a "$S3" "$DIR/older"; theirs=$(objects)
echo deletion-allowed >"$HOLD"; up --retention 1s
SECONDS=0; until [ -n "$(find "$S3/objects" -name '*expired*')" ]; do
    [ $SECONDS -lt 60 ] && q "$OLTP" -c "UPDATE t SET n = n + 1" && tm checkpoint >/dev/null 2>&1 || exit 2; sleep 1
done
# A sweep notes that log expires, and 5 s later it looks at the manifest and deletes.
sleep 10; kill $S3_PID; wait $S3_PID
python3 "$HERE/s3.py" "$DIR/older" $((${PORT:-7400} + 99)) & S3_PID=$!
SECONDS=0; until (: <"/dev/tcp/127.0.0.1/$((${PORT:-7400} + 99))") 2>/dev/null; do [ $SECONDS -lt 30 ] && sleep 0.1 || exit 2; done
rm "$HOLD"; sleep 5
lost=$(comm -23 <(echo "$theirs") <(objects))
[ -z "$lost" ] || bad "the older copy has lost $(wc -l <<<"$lost") objects"
exit $FAILED
