#!/bin/bash
# Bug: W45
# State: mended
. "$(dirname "$0")/../lib.sh"
# W45. PostgreSQL rejects these for want of a type, and the analytic endpoint answered. A refusal would do.
. "$(dirname "$0")/../lib/compare.sh"; up
control 'SELECT (r).f1 FROM (SELECT ROW(1)) s (r)'
same 'SELECT (r).f1 FROM (VALUES (ROW(1)), (ROW(2))) v (r)'
same 'SELECT ((ARRAY[ROW(1)])[1]).f1'
same 'PREPARE p AS SELECT ROW($1)'
exit $FAILED
