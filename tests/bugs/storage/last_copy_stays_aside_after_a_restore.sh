#!/bin/bash
# As last_copy_stays_aside_without_its_log.sh, in a cluster that has been restored. With no catalog, something else must say of which epoch the files are.
RESTORED=1 exec "$(dirname "$0")/last_copy_stays_aside_without_its_log.sh" "$@"
