#!/bin/bash
# Bug: L23
# State: mended
. "$(dirname "$0")/../lib.sh"
# promises.md: "The bucket alone brings back the database, and two histories never mix."
# As bucket_is_exchanged_under_a_deletion.sh, with a store outside the cluster, for which another cluster's stands in.
# Right: the older copy keeps the log and the layers that it had when it was stopped, with a retention of a day.
DIR=$DIR/host PORT=$((${PORT:-7400} + 40)) eval 'mkdir "$DIR"; up --replicas 1 --query-nodes 0'
host() { DIR=$DIR/host st "s['store']['$1']"; }
trap '{ tm down --now; DIR=$DIR/host tm down --now; } >/dev/null 2>&1; rm -rf "$DIR"' EXIT
export AWS_ALLOW_HTTP=true AWS_REGION=us-east-1 AWS_ENDPOINT=$(host endpoint) AWS_ACCESS_KEY_ID=$(host access_key) AWS_SECRET_ACCESS_KEY=$(host secret_key)
up --replicas 1 --query-nodes 0 --store s3://tidemark/guest
BUCKET=$(host dir)/guest; HOLD=$DIR/c/nodes/pageserver-1/hold-transcoder
exchange() { mv "$BUCKET" "$DIR/aside"; mv "$DIR/older" "$BUCKET"; mv "$DIR/aside" "$DIR/older"; }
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
sleep 10; exchange; rm "$HOLD"; sleep 5
lost=$(comm -23 <(echo "$theirs") <(objects "$BUCKET"))
exchange
[ -z "$lost" ] || bad "the older copy has lost" $lost
exit $FAILED
