#!/bin/bash
# Bug: K3
# State: open
# K3. Safekeepers 1 and 3 acknowledge a commit. The first reboots on an earlier disk, as do the pageservers, and the operator goes on without the third.
# Control: until then no primary is elected.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"; . "$(dirname "$0")/../lib/going_back.inc"
begin; crash store-1 safekeeper-2; snapshot safekeeper-1 pageserver-{1,2}
ask_within 60 "INSERT INTO t VALUES ('b')" || exit 2
crash safekeeper-{1,3} "${REST[@]}"; go_back rebooted; launch store-1 safekeeper-{1,2} "${REST[@]}"
end=$((SECONDS + 60)); until [[ $(problems) = *go-on-without* ]]; do [ $SECONDS -lt $end ] && sleep 0.3 || exit 2; done
tm safekeepers go-on-without safekeeper-3 || exit 2
expect_b 60
exit $FAILED
