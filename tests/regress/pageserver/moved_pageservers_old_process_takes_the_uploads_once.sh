#!/bin/bash
# Bug: L69
# State: mended
# L69. A pageserver was moved, and its old machine starts it again, a few times. The primary, whose file has the new address, takes 0.4 s to answer.
# Right: the old process claims nothing.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/machines.bash"
REST=2:gateway-1,primary-1,safekeeper-1,store-1
found $REST 3:pageserver-1
stop pageserver-1@3; prepare $REST 5:pageserver-1 || exit 2; install; until_up pageserver-1 && restart primary-1@2 gateway-1@2 || exit 2
LOG=$DIR/pageserver-1@3.log
for _ in 1 2 3; do : >"$LOG"
    kill -STOP "${PID[primary-1@2]}"; start pageserver-1@3; sleep 0.4; kill -CONT "${PID[primary-1@2]}"
    end=$((SECONDS + 30)); until grep -q "has been moved" "$LOG"; do [ $SECONDS -lt $end ] && sleep 0.2 || exit 2; done
    SIGNAL=-KILL stop pageserver-1@3
    ! grep "uploading for shard" "$LOG" || bad "the old process has taken the uploads"
done
exit $FAILED
