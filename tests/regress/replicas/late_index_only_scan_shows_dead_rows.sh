#!/bin/bash
# Bug: W716
# State: mended
# Cases: PG=15, PG=18
# Promised (P260, P315): a replica gives the answer that the primary would at that snapshot, or 40001.
# What happened: a cursor is declared on a replica. A concurrent drop of its index is cancelled in its last wait, and the table is vacuumed.
# The first FETCH then gives rows that were deleted before the cursor began. The control: one row is fetched before all that.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica
