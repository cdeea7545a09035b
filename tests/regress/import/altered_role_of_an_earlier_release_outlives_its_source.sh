#!/bin/bash
# Bug: S29
# State: mended
# S29. The role has been altered in the cluster since, and has no membership from its import. `cutover` must list it.
ALTERED=1 exec "$(dirname "$0")/role_of_an_earlier_release_outlives_its_source.sh" "$@"
