#!/bin/bash
# Bug: W157
# State: mended
# docs/sql.md: "PostgreSQL's answer or a clear error". A volatile function, which is the default, sees the rows that its own INSERT or UPDATE has written so far.
# The engine puts its body in the place of the call, so it sees the temporary table as it was before. The control is a STABLE one.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/same.sh"
up
q "$OLTP" -c "SET check_function_bodies = off;
    CREATE FUNCTION next_stable() RETURNS int STABLE LANGUAGE sql AS 'SELECT coalesce(max(n), 0) + 1 FROM work';
    CREATE FUNCTION next_number() RETURNS int LANGUAGE sql AS 'SELECT coalesce(max(n), 0) + 1 FROM work';
    CREATE FUNCTION is_new(int) RETURNS bool LANGUAGE sql AS 'SELECT NOT EXISTS (SELECT FROM work WHERE n = \$1)'" || exit 2
WORK="CREATE TEMP TABLE work (n int);"; SHOW="SELECT n FROM work ORDER BY 1"
same control "$WORK INSERT INTO work SELECT next_stable() FROM generate_series(1, 3); $SHOW"
same "numbering" "$WORK INSERT INTO work SELECT next_number() FROM generate_series(1, 3); $SHOW"
same "only new ones" "$WORK INSERT INTO work SELECT n FROM unnest('{1,1,2}'::int[]) n WHERE is_new(n); $SHOW"
same "an update" "$WORK INSERT INTO work VALUES (0), (0); UPDATE work SET n = next_number(); $SHOW"
exit $FAILED
