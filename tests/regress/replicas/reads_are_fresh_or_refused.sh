#!/bin/bash
# State: mended
# Cases: PG=15, PG=18
# A read on a replica has every acknowledged commit and today's rights, or fails. A slow one holds nobody up.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica
