#!/bin/bash
# State: mended
# Needs: release 6473b158
# Promised: `restart` upgrades a running cluster node by node. It then has all its rows, and its bucket alone brings them back.
exec "$(dirname "$0")/../../../scripts/try-upgrade" "${OLD:?}" "$1" rolling
