#!/bin/bash
# Bug: W116
# State: mended
# B121. Promised: PostgreSQL's answer (P34). The manual leaves open only "the order of rows without ORDER BY".
# The ORDER BY of a branch of UNION ALL is dropped, in every run. A sorted report with a line for its total comes unsorted, and LIMIT keeps other rows.
# Only the order within one branch is judged here, and not which branch comes first.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up
q "$OLTP" -c "CREATE TABLE sale AS SELECT unnest('{20,50,10,40,30}'::int[]) amount; CREATE TABLE archive (amount int)" || exit 2
SORTED="(SELECT amount FROM sale ORDER BY amount DESC)"
control "50 40 30 20 10" "SELECT * FROM $SORTED s"
check "50 40 30 20 10" "$SORTED UNION ALL TABLE archive"
check "50" "$SORTED UNION ALL TABLE archive LIMIT 1"
check "{50,40,30,20,10}" "SELECT ARRAY($SORTED UNION ALL TABLE archive)"
check "50" "CREATE TEMP TABLE ranking (place serial, amount int)" "INSERT INTO ranking (amount) $SORTED UNION ALL TABLE archive" "SELECT amount FROM ranking WHERE place = 1"
exit $FAILED
