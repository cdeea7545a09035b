#!/bin/bash
# Bug: W184
# State: mended
# W177. A key's index has its constraint's name, or TABLE_pkey, so PostgreSQL skips CREATE UNIQUE INDEX IF NOT EXISTS of that name. Analysts get the key,
# and a false 23505. And a column can have a system column's name, which PostgreSQL refuses. The control uses a name that an index was given.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
export PGOPTIONS="-c client_min_messages=error"
up
REST="CREATE UNIQUE INDEX IF NOT EXISTS work_pkey ON work (b); INSERT INTO work VALUES (1, 1), (2, 1); SELECT count(*) FROM work"
same control "CREATE TEMP TABLE work (a int, b int); CREATE UNIQUE INDEX work_pkey ON work (a); $REST"
same "a named constraint" "CREATE TEMP TABLE work (a int, b int, CONSTRAINT work_pkey UNIQUE (a)); $REST"
same "a primary key" "CREATE TEMP TABLE work (a int PRIMARY KEY, b int); $REST"
q "$OLAP" -c "CREATE TEMP TABLE box AS SELECT 1 AS xmin" 2>/dev/null && bad "a column is named xmin"
exit $FAILED
