#!/bin/bash
# State: mended
# Cases: PG=15, PG=18
# A replica starts beside open transactions, and goes on through failovers, splits, restarts and restores.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica
