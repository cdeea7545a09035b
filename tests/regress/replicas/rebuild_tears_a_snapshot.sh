#!/bin/bash
# Bug: W405
# State: mended
# Cases: PG=15, PG=18
# Promised: a read sees whole transactions of the one history, and a query that is in the replay's way fails with 40001.
# What happened: a new index or a rewritten table lacked rows that a snapshot on the replica could see, and nothing conflicted with that snapshot.
# The controls: a plain VACUUM, and the same block on the primary.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica
