#!/bin/bash
# Bug: W408
# State: mended
# Cases: PG=15, PG=18
# Promised: a read at `latest` includes every commit that was acknowledged before it began, under today's rights.
# What happened: a prepared statement whose locks its block already held heard of no change to the catalogs. The control: the primary, or no block.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica
