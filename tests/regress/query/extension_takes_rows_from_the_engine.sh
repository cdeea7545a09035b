#!/bin/bash
# Bug: B268
# State: mended
# CI: no
# The engine compares rows and composites (crates/olap/sql/LIMITS.md), and an overloaded name is refused only where PostgreSQL might choose the user's.
# Once hstore or ltree is installed, used or not, every such comparison is refused, and beside a large temporary table, or one with a composite,
# the row store cannot step in. It passes at 2fa8cb02. Control: the same queries before CREATE EXTENSION.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
up
q "$OLTP" -c "CREATE TYPE address AS (number int, street text); CREATE TABLE house AS SELECT 1 AS id, ROW(1, 'High')::address AS address;
    CREATE TABLE page AS SELECT i AS id, repeat(md5(i::text), 30) AS body FROM generate_series(1, 10000) i" || exit 2
QUERIES=("CREATE TEMP TABLE seen AS TABLE page; SELECT count(*) FROM seen JOIN page USING (id) WHERE seen IS DISTINCT FROM page"
    "CREATE TEMP TABLE seen AS TABLE house; SELECT count(*) FROM seen JOIN house USING (address)"
    "SET tidemark.fallback = off; SELECT count(*) FROM house a JOIN house b ON a.address = b.address")
for sql in "${QUERIES[@]}"; do control "$sql"; done
q "$OLTP" -c "CREATE EXTENSION hstore" || exit 2
for sql in "${QUERIES[@]}"; do MUST_ANSWER=1 same "$sql"; done
exit $FAILED
