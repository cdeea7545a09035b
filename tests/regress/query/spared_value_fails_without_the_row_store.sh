#!/bin/bash
# Bug: B166
# State: open
# B166. OR does not protect a subquery in a query that the row store cannot run.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
q "$OLTP" -c "CREATE TABLE hall AS SELECT generate_series(0, 2) AS seats; CREATE TABLE guest AS SELECT generate_series(0, 5) AS n" || exit 2
FREE="FROM hall WHERE seats = 0 OR (SELECT count(*) / seats FROM guest WHERE n = seats) < 1;"
control "SELECT count(*) $FREE"
same "SELECT count(*), pg_backend_pid() <> 0 AS own $FREE"
exit $FAILED
