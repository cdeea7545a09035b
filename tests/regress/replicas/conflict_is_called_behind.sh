#!/bin/bash
# Bug: B863
# State: mended
# Cases: PG=15, PG=18
# Promised (P318, P320): a query that is in the replay's way fails with 40001 and no other code. 57P03 comes after tidemark.max_wait.
# What happened: a FETCH waits for the replay, which makes a database and then waits for that cursor's pin. It fails at once with 57P03.
# The control: no database is made.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/replicas.sh"
with_replica --set autovacuum=off
