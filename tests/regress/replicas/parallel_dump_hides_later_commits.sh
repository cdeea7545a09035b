#!/bin/bash
# Bug: W404
# State: mended
# Cases: PG=15, PG=18
# Promised: a read at `latest` includes every commit that was acknowledged before it began.
# What happened: an exported snapshot lost its list of open transactions if one had over 64 subtransactions. Its readers marked their rows
# as aborted, for every session. The control: ten subtransactions.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica
