#!/bin/bash
# Bug: L13
# State: open
# As lost_manifest_is_not_rebuilt.sh, but the spares are lost too. Right: every row comes back, since every layer is there.
NO_SPARES=1 exec "$(dirname "$0")/lost_manifest_is_not_rebuilt.sh" "$@"
