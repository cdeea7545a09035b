#!/bin/bash
# Bug: W716 W860
# State: mended
# Cases: PG=15, PG=18
# Promised: a read sees whole transactions of the one history.
# What happened: an index-only scan of a GiST or SP-GiST index gave deleted rows after a vacuum, on the primary too. On a replica so did one of
# a B-tree whose concurrent drop had been cancelled. The control: no vacuum.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica
