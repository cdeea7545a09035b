#!/bin/bash
# Bug: S29
# State: open
# S29. What is left: the role has been altered in the cluster since, and has no membership from its import.
ALTERED=1 exec "$(dirname "$0")/role_of_an_earlier_release_outlives_its_source.sh" "$@"
