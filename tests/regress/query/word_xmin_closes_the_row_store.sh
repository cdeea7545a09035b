#!/bin/bash
# Bug: B250
# State: mended
# CI: no
# B250. Beside a temporary table, an alias or a string that spells a system column closed the row store (P34).
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up
q "$OLTP" -c "CREATE TABLE place AS SELECT i AS x, 'the cats' AS words FROM generate_series(1, 9) i" || exit 2
WORK="CREATE TEMP TABLE work AS TABLE place;"
control "$WORK SELECT min(x) AS west, max(x) AS east, to_tsvector(max(words)) FROM work;"
export MUST_ANSWER=1
same "$WORK SELECT min(x) AS xmin, max(x) AS xmax, to_tsvector(max(words)) FROM work;"
same "$WORK SELECT 'Cmax' AS measure, max(x), to_tsvector(max(words)) FROM work;"
exit $FAILED
