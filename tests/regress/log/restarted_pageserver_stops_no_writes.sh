#!/bin/bash
# Bug: L61
# State: mended
# L61. As the script below, but the only node that knows better is a pageserver that has been down. It gets enough rows to have some on its disk.
WITNESS=pageserver-2 RESTARTED=1 MEMORY_TABLE=4MB ROWS=300000 exec "$(dirname "$0")/lost_commits_stop_no_writes.sh" "$@"
