#!/bin/bash
# Bug: W465 W466 B467 W473 W496 W480
# State: mended
# Cases: PG=15, PG=18
# Promised: a read sees whole transactions of the one history, and a query that is in the replay's way fails with 40001.
# What happened: a BRIN summary, a rewritten pg_largeobject or a rebuilt TOAST index lacked rows that a snapshot on the replica could see.
# So did any rewritten table that a function read in a parallel worker, and a hash index after a split. A dropped column was missing from older rows.
# The control: the same block on the primary.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica --set autovacuum=off
