#!/bin/bash
# Bug: C732
# State: mended
# Cases: PG=15, PG=18
# Promised: one slow query does not stop a replica's replay.
# What happened: the replay waited for a client that had yet to give its password, for one that had yet to read an error, for a query that waited
# for a page, and without a bound for one within a long call.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
# A vacuum would make the replay wait for the frozen pageservers.
with_replica --set autovacuum=off
