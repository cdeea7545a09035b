#!/bin/bash
# Bug: B251
# State: mended
# CI: no
# A job that shows its progress in application_name, between the fetches of a cursor that the row store runs, gets 0A000 since W176's fix.
# The query does not read that setting. The control leaves the SET out.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up
q "$OLTP" -c "CREATE TABLE note AS SELECT i AS id, 'the cats' AS words FROM generate_series(1, 4) i" || exit 2
OPEN="BEGIN; DECLARE c CURSOR FOR SELECT id, to_tsvector(words) FROM note ORDER BY id; FETCH 2 c;"
control "$OPEN FETCH 2 c;"
MUST_ANSWER=1 same "$OPEN SET application_name = 'export: 2 rows done'; FETCH 2 c;"
exit $FAILED
