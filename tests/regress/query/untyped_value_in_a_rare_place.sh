#!/bin/bash
# Bug: W45
# State: mended
. "$(dirname "$0")/../lib.sh"
# The last of W45. PostgreSQL rejects each of these. A refusal would do.
. "$(dirname "$0")/../lib/compare.sh"; up
q "$OLTP" -c 'CREATE DOMAIN pos AS int CHECK (VALUE > 0); CREATE TABLE d AS SELECT 1::pos AS p'
control "SELECT string_agg(DISTINCT 'a'::text, ',' ORDER BY 'a'::text)"
control 'PREPARE p (int) AS SELECT lag($1, 1, p) OVER () FROM d; EXECUTE p (2)'
each <<'SQL'
SELECT string_agg(DISTINCT 'a', ',' ORDER BY 'a')
PREPARE p AS WITH RECURSIVE r (t) AS (SELECT $1 COLLATE "C" UNION SELECT t FROM r) TABLE r
PREPARE p AS SELECT lag($1, 1, p) OVER () FROM d; EXECUTE p (-1)
SQL
exit $FAILED
