#!/bin/bash
# Bug: L5
# State: mended
# As last_copy_stays_aside_without_its_log.sh, in a cluster that has been restored. With no catalog, something else must say of which epoch the files are.
RESTORED=1 exec "$(dirname "$0")/../pageserver/last_copy_stays_aside_without_its_log.sh" "$@"
