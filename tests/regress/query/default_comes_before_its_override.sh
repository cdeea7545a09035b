#!/bin/bash
# Bug: W116
# State: mended
# W110 rest. Promised: PostgreSQL's answer or a refusal (P34), and since W110 that holds for `lookup UNION ALL default LIMIT 1`.
# The default still wins if the branches are whole tables, if the union is joined, or if its first row is taken in another way.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; RUNS=25
q "$OLTP" -c "CREATE TABLE overrides AS SELECT 'EUR' AS code, 2.5 AS rate; CREATE TABLE defaults AS SELECT 'EUR' AS code, 1.0 AS rate;
    CREATE VIEW rates AS TABLE overrides UNION ALL TABLE defaults; CREATE TABLE wanted AS SELECT 'EUR' AS code;
    CREATE FUNCTION rate() RETURNS numeric LANGUAGE sql STABLE AS 'SELECT rate FROM rates'" || exit 2
LOOKUP="SELECT * FROM overrides WHERE code = 'EUR' UNION ALL SELECT 'EUR', 1.0"
control "EUR|2.5" "$LOOKUP LIMIT 1"
check 2.5 "SELECT rate FROM overrides UNION ALL SELECT rate FROM defaults LIMIT 1"
check 2.5 "SELECT rate FROM rates WHERE code = 'EUR' LIMIT 1"
check 2.5 "SELECT rate()"
check 2.5 "SELECT rate FROM ($LOOKUP) u JOIN wanted USING (code) LIMIT 1"
check 2.5 "SELECT rate FROM (SELECT rate, row_number() OVER () n FROM ($LOOKUP) u) v WHERE n = 1"
check "{2.5,1.0}" "SELECT ARRAY(SELECT rate FROM ($LOOKUP) u)"
exit $FAILED
