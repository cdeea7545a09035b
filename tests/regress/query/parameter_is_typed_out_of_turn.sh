#!/bin/bash
# Bug: W45
# State: mended
. "$(dirname "$0")/../lib.sh"
# W45. PostgreSQL reads a window's definition last, and so meets `$1 IS NULL` before `$1` has a type. A refusal would do.
. "$(dirname "$0")/../lib/compare.sh"; up
control 'PREPARE p (int) AS SELECT count(*) OVER (PARTITION BY $1 = 1) WHERE $1 IS NULL; EXECUTE p (NULL)'
same 'PREPARE p AS SELECT count(*) OVER (PARTITION BY $1 = 1) WHERE $1 IS NULL'
same 'PREPARE p AS SELECT array_agg(1 ORDER BY $1 = 1) FILTER (WHERE $1 IS NULL)'
exit $FAILED
