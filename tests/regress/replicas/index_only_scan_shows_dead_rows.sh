#!/bin/bash
# Bug: W716
# State: mended
# Cases: PG=15, PG=18
# Promised: a read on a replica sees whole transactions of the one history.
# What happened: an index-only scan gave rows that were rolled back, or deleted before it began. An insert on the primary has removed their entries
# from its pinned leaf to make room, so their vacuum does not conflict with it. The controls: the primary, and no insert.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica
