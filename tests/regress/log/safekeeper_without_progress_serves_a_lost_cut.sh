#!/bin/bash
# Bug: W147
# State: mended
# W147 rest. As the script below, but the disk also loses "progress", and with it the checksum of what was written over the cut.
ALSO_LOST=progress exec "$(dirname "$0")/restarted_safekeeper_serves_a_lost_cut.sh" "$@"
