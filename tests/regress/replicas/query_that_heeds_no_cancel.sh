#!/bin/bash
# Bug: B406
# State: mended
# Cases: PG=15, PG=18
# Promised: one slow query does not stop the replay.
# What happened: the replay waited for a query that was inside one long LIKE, and every read at `latest` failed. The control: pg_sleep.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica
