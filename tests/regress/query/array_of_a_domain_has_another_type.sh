#!/bin/bash
# Bug: W26
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: PostgreSQL's answer or a clear error. An array that a query makes of a domain's values is described as an array of the base type.
. "$(dirname "$0")/../lib/compare.sh"; up
q "$OLTP" -c "CREATE DOMAIN pos AS int CHECK (VALUE > 0)" -c "CREATE TABLE d AS SELECT 1::pos p, ARRAY[1::pos] ps" || exit 2
control 'SELECT ps, ARRAY[p::int] FROM d \gdesc'
same 'SELECT array_agg(p) FROM d \gdesc'
same 'SELECT ARRAY[p] FROM (SELECT coalesce(p, p) p FROM d) s \gdesc'
same 'SELECT ARRAY(SELECT p FROM d) \gdesc'
exit $FAILED
