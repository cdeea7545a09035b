#!/bin/bash
# Bug: S25
# State: mended
# S25 rest. As the script below, but all primaries are replaced at once, so none has heard of the query node that was removed.
WIPE=1 exec "$(dirname "$0")/../security/removed_node_honours_a_revoked_grant_after_a_failover.sh" "$@"
