#!/bin/bash
# Bug: S26
# State: mended
# S26 rest. As the script below, but a transaction has been prepared under an earlier primary than the one that dies in the drop.
PREPARED=1 exec "$(dirname "$0")/half_dropped_database_stays_open_until_ddl.sh" "$@"
