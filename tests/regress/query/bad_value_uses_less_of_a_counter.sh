#!/bin/bash
# Bug: K9
# State: open
# K9. An INSERT into a temporary table that fails for a bad value numbers fewer rows than in PostgreSQL (P117).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
made() { echo "CREATE TEMP TABLE t (id serial, n int); INSERT INTO t (n) SELECT 1 / ($1 - i) FROM generate_series(1, 5) i; INSERT INTO t (n) VALUES (-1); TABLE t;"; }
control "$(made 9)"
same "$(made 3)"
exit $FAILED
