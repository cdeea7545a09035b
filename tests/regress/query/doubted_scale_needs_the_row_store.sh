#!/bin/bash
# Bug: B197
# State: open
# B197. Without the row store, CREATE TEMP TABLE AS refuses a CASE whose condition constants may settle.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
q "$OLTP" -c "CREATE TABLE a AS SELECT 'v'::varchar(3) AS v" || exit 2
MADE="CREATE TEMP TABLE t AS SELECT CASE WHEN current_date > '2000-01-01' THEN v END AS x FROM a; TABLE t;"
control "$MADE"
same "SET tidemark.fallback = off; $MADE"
exit $FAILED
