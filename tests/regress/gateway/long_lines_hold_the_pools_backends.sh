#!/bin/bash
# Bug: B238
# State: open
# B238 rest. As the script below, but each line is too long for the supervisor to hold.
# Race: it compares two rates.
DOTS=33000 exec "$(dirname "$0")/logged_lines_hold_the_pools_backends.sh" "$@"
