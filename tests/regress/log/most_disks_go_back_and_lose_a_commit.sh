#!/bin/bash
# Bug: K4
# State: open
# K4. Two safekeepers of three acknowledge a commit that the bucket lacks. They and the pageservers reboot on earlier copies of their disks. No copy of it is left.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"; . "$(dirname "$0")/../lib/going_back.inc"
begin; crash store-1 safekeeper-3; snapshot safekeeper-{1,2} pageserver-{1,2}
ask_within 30 "INSERT INTO t VALUES ('b')" || exit 2
crash safekeeper-{1,2} "${REST[@]}"; go_back rebooted; launch store-1 safekeeper-{1,2,3} "${REST[@]}"
expect_b 60
exit $FAILED
