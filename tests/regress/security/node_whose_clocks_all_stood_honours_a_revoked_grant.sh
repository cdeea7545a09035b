#!/bin/bash
# Bug: S11
# State: open
# The same as the script that it runs, but nothing puts the node's wall clock right either.
WALL_CLOCK_TOO=1 exec "$(dirname "$0")/paused_node_honours_a_revoked_grant.sh" "$@"
