#!/bin/bash
# State: mended
# Cases: PG=15, PG=18
# With few buffers, a replica's pages are those of its position: at each step of a record, and under load.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica --set shared_buffers=1MB
