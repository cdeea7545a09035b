#!/bin/bash
# Bug: W135
# State: mended
# U4 rest. A correlated unnest that is joined to a table gives its rows in the table's order. PostgreSQL keeps the array's where it uses the table's index.
# The manual leaves that order open, and PostgreSQL itself loses it under a hash join. The control looks each element up by a subquery.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up
q "$OLTP" -c "CREATE TABLE trip AS SELECT 1 AS id, '{9,1,4}'::int[] AS stops; CREATE TABLE port (id int PRIMARY KEY, name text);
    INSERT INTO port SELECT i, 'p' || i FROM generate_series(1, 100000) i; ANALYZE" || exit 2
control "{p9,p1,p4}" "SELECT ARRAY(SELECT (SELECT name FROM port WHERE id = stop) FROM unnest(stops) stop) FROM trip"
check "{p9,p1,p4}" "SELECT ARRAY(SELECT name FROM unnest(stops) stop JOIN port ON id = stop) FROM trip"
check p9 "SELECT (SELECT name FROM unnest(stops) stop JOIN port ON id = stop LIMIT 1) FROM trip"
exit $FAILED
