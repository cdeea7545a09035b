#!/bin/bash
# Bug: L69
# State: mended
# A pageserver was moved, and its old machine starts it again. The two processes have one name, and take the uploads from each other for ever.
# Right: the old one gives way, so that the generation comes to rest.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/machines.bash"
REST=2:gateway-1,primary-1,safekeeper-1,store-1 TOP='options = ["--retention", "2s"]'
found $REST 3:pageserver-1
stop pageserver-1@3; prepare $REST 5:pageserver-1 || exit 2; install; until_up pageserver-1 && restart primary-1@2 gateway-1@2 || exit 2
start pageserver-1@3
claims() { cat "$DIR"/pageserver-1@*.log | grep -c 'uploading for shard'; }
end=$((SECONDS + 60)) last=0
while [ $SECONDS -lt $end ]; do
    q "$OLTP" -c "SELECT pg_current_xact_id()" >/dev/null || exit 2; sleep 0.5
    [ "$(claims)" = "$last" ] || { last=$(claims); since=$SECONDS; }
    [ $SECONDS -lt $((since + 15)) ] || { within 60 checkpoint >/dev/null; exit; }
done
bad "the uploads have changed hands $last times"
exit $FAILED
