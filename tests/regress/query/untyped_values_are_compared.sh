#!/bin/bash
# Bug: W45
# State: mended
. "$(dirname "$0")/../lib.sh"
# W45. PostgreSQL fails these for want of a type, and the analytic endpoint answered. A refusal would do.
. "$(dirname "$0")/../lib/compare.sh"; up
control "SELECT ROW('a'::text) UNION SELECT ROW('a'::text)"
same "SELECT ROW('a') UNION SELECT ROW('a')"
same 'PREPARE p AS SELECT $1 IS NULL OR $1 = 1'
same "SELECT string_agg(DISTINCT v COLLATE \"C\", ',' ORDER BY v COLLATE \"C\") FROM (VALUES ('a'::varchar)) t (v)"
exit $FAILED
