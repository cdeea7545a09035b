#!/bin/bash
# Bug: B250
# State: open
# docs/sql.md: the row store answers what the engine cannot, and takes temporary tables along. Since W175's fix it refuses a query whose text has
# the word xmin, xmax, cmin, cmax or ctid as an alias, in a string or in a comment, though no system column is meant. The control has other words.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up
q "$OLTP" -c "CREATE TABLE place AS SELECT i AS x, 'the cats' AS words FROM generate_series(1, 9) i" || exit 2
WORK="CREATE TEMP TABLE work AS TABLE place;"
control "$WORK SELECT min(x) AS west, max(x) AS east, to_tsvector(max(words)) FROM work;"
export MUST_ANSWER=1
same "$WORK SELECT min(x) AS xmin, max(x) AS xmax, to_tsvector(max(words)) FROM work;"
same "$WORK SELECT 'Cmax' AS measure, max(x), to_tsvector(max(words)) FROM work;"
same "$WORK SELECT count(*) FROM place WHERE ctid IN (SELECT min(ctid) FROM place GROUP BY x) AND x IN (SELECT x FROM work);"
exit $FAILED
