#!/bin/bash
# Bug: W35
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: PostgreSQL's answer or a clear error. The values are the same, but a result column's modifier is not.
. "$(dirname "$0")/../lib/compare.sh"; up
q "$OLTP" -c "CREATE DOMAIN code AS varchar(3); CREATE TYPE pair AS (c code); CREATE DOMAIN boxed AS pair" \
    -c "CREATE TABLE d (b bit(3), v varchar(3), c code, pair pair, boxed boxed)" || exit 2
control 'SELECT v, coalesce(v, c), lag(c) OVER (), ARRAY[v], nullif(pair, NULL) FROM d \gdesc'
same 'SELECT b FROM d \gdesc'
same 'SELECT coalesce(v, (pair).c), lag((pair).c) OVER () FROM d \gdesc'
same 'SELECT nullif(NULL, pair) FROM d \gdesc'
same 'SELECT array_agg(x) FROM d, unnest(ARRAY[boxed]) x \gdesc'
same 'SELECT lag((r).c) OVER (), coalesce((r).v, (r).c) FROM (SELECT d r FROM d) s \gdesc'
exit $FAILED
