#!/bin/bash
# Bug: L62
# State: open
# L62 rest. All machines go back with their memory. Only the bucket has a later commit, and the store stays away, so after 30 s they go on.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"; . "$(dirname "$0")/../lib/going_back.inc"
begin; snapshot safekeeper-{1,2,3} pageserver-{1,2}
ask_within 60 "INSERT INTO t VALUES ('b')" && tm checkpoint >/dev/null 2>&1 || exit 2
crash store-1 safekeeper-{1,2,3} "${REST[@]}"; go_back with_memory; launch safekeeper-{1,2,3} "${REST[@]}"
expect_b 70
exit $FAILED
