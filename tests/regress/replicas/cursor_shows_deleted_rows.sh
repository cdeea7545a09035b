#!/bin/bash
# Bug: W407
# State: mended
# Cases: PG=15, PG=18
# Promised: a read sees whole transactions of the one history.
# What happened: an index-only scan gave rows that were deleted before it began. Their entries had moved off its pinned leaf by a split,
# so their vacuum did not conflict with it. The controls: the primary, and no split.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica
