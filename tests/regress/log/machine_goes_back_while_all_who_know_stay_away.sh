#!/bin/bash
# Bug: L61
# State: open
# L61 rest. Safekeepers 1 and 3 acknowledge a commit. The first goes back with its memory, as do the pageservers, and the third stays away.
# To the others that is a cluster which has lost one safekeeper, so after 30 s they go on.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"; . "$(dirname "$0")/../lib/going_back.inc"
begin; crash store-1 safekeeper-2; snapshot safekeeper-1 pageserver-{1,2}
ask_within 60 "INSERT INTO t VALUES ('b')" || exit 2
crash safekeeper-{1,3} "${REST[@]}"; go_back with_memory; launch store-1 safekeeper-{1,2} "${REST[@]}"
expect_b 80
exit $FAILED
