#!/bin/bash
# Bug: W400
# State: mended
# Cases: PG=15, PG=18
# Promised: a read at `latest` includes every commit that was acknowledged before it began, or fails.
# What happened: a refused first read of a REPEATABLE READ block had taken the block's snapshot, and its retry from a savepoint read by that.
# The control: the same retry in READ COMMITTED.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica
