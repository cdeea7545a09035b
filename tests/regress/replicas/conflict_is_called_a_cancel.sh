#!/bin/bash
# Bug: B472
# State: mended
# Cases: PG=18
# Promised: a query that is in the replay's way fails with 40001, which tells its client to run it again.
# What happened: on 18, one that was waiting for a page got 57014, as if its client had cancelled it. The control: a real cancel.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica --set autovacuum=off
