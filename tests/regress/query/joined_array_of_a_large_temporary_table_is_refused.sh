#!/bin/bash
# Bug: W135
# State: mended
# Looking up an array's ids in their order, or a LIMIT above a union with a recursion that ends, is left to the row store.
# That refuses a large temporary table, so there is no answer. The control turns the fallback off, and gets PostgreSQL's.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE tag AS SELECT g AS id, 'tag ' || g AS name FROM generate_series(1, 5) g; ANALYZE tag" || exit 2
MAKE="CREATE TEMP TABLE mine AS SELECT g AS id, md5(g::text), ARRAY[3, g % 5] AS tags FROM generate_series(1, 400000) g"
for sql in "SELECT id, (SELECT string_agg(name, ',') FROM unnest(tags) t LEFT JOIN tag ON tag.id = t) FROM mine WHERE id < 3 ORDER BY id" \
    "WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT id + 1 FROM r JOIN mine ON id = n WHERE n < 4) SELECT 0 UNION ALL SELECT n FROM r LIMIT 10"; do
    right=$(q "$OLTP" -c "$MAKE" -c "$sql") && [ "$(q "$OLAP" -c "$MAKE" -c "SET tidemark.fallback = off" -c "$sql")" = "$right" ] || exit 2
    ours=$(q "$OLAP" -c "SET client_min_messages = error" -c "$MAKE" -c "$sql" 2>&1)
    [ "$ours" = "$right" ] || bad "$sql: $ours"
done
exit $FAILED
