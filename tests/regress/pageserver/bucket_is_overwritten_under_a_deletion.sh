#!/bin/bash
# Bug: L23
# State: mended
. "$(dirname "$0")/../lib.sh"
# promises.md: "The bucket alone brings back the database, and two histories never mix."
# The store goes on running, and an older copy is written over its directory after the uploader has looked at the manifest, and before its deletions arrive.
# Right: that copy keeps the log and the layers that it had when it was stopped, with a retention of a day.
up --replicas 1 --query-nodes 0
BUCKET=$(st "s['store']['dir']"); HOLD=$DIR/c/nodes/pageserver-1/hold-transcoder
objects() { (cd "$1" && find log pages -type f -not -path '*/staged/*' | sort); }
q "$OLTP" -c "CREATE TABLE t AS SELECT 0 AS n" && tm checkpoint >/dev/null 2>&1 && tm down >/dev/null 2>&1 || exit 2
cp -a "$BUCKET" "$DIR/older"; theirs=$(objects "$DIR/older")
echo deletion-allowed >"$HOLD"
up --retention 1s
# A sweep notes that log expires, and 5 s later it looks at the manifest and deletes.
for _ in $(seq 60); do
    q "$OLTP" -c "UPDATE t SET n = n + 1" && tm checkpoint >/dev/null 2>&1 || exit 2
    [ ! -d "$BUCKET/epochs/expired" ] || break; sleep 1
done
[ -d "$BUCKET/epochs/expired" ] || exit 2
# The copy passes over what is there already, as rsync does, and so it leaves no trace on the objects.
sleep 10; cp -au "$DIR/older/." "$BUCKET"
cp -a "$DIR/older/pages/0/manifest" "$BUCKET/pages/0/manifest" || exit 2
rm "$HOLD"; sleep 5
lost=$(comm -23 <(echo "$theirs") <(objects "$BUCKET"))
[ -z "$lost" ] || bad "the older copy has lost" $lost
exit $FAILED
