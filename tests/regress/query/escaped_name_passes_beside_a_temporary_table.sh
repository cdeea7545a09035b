#!/bin/bash
# Bug: W193
# State: mended
# W193. The row store gets a temporary table as a WITH query, which has no tableoid and no type. A query that names either is refused, but was not if the name
# had an escape. It then meant the lasting table's. The control names neither.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
export PGOPTIONS="-c client_min_messages=error"
up
q "$OLTP" -c "CREATE TABLE note AS SELECT 'cats' AS words; CREATE TABLE twin (lasting int)" || exit 2
WORK="CREATE TEMP TABLE work AS SELECT 1 AS n;"
same control "$WORK SELECT (SELECT n FROM work), to_tsvector(words) FROM note"
same tableoid "$WORK SELECT (SELECT U&\"tableoi\\0064\" = note.U&\"tableoi\\0064\" FROM work), to_tsvector(words) FROM note"
same "a hidden table's type" "CREATE TEMP TABLE twin (passing int); SELECT to_json(ROW(1)::U&\"twi\\006e\"), to_tsvector(words) FROM note"
exit $FAILED
