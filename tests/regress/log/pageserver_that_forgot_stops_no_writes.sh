#!/bin/bash
# Bug: L61
# State: open
# L61. As the script below, but the only node that knew better is a pageserver that had the commits in memory alone, and has been down.
WITNESS=pageserver-2 RESTARTED=1 exec "$(dirname "$0")/lost_commits_stop_no_writes.sh" "$@"
