#!/bin/bash
# Bug: C55
# State: mended
# CI: no
# C40 rest. Promised: PostgreSQL's answer or a clear error (P34). With a parameter, windows that are nested 24 deep are not prepared in 20 s.
# PostgreSQL takes milliseconds. The control has no parameter. The timeout does stop it.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; NESTED=1
for _ in {1..24}; do NESTED="(SELECT rank() OVER (w RANGE 1 PRECEDING) WINDOW w AS (ORDER BY $NESTED))"; done
control 2 "SET statement_timeout = '20s'" "SELECT $NESTED + 1"
check 2 "SET statement_timeout = '20s'" "PREPARE p AS SELECT $NESTED + \$1" "EXECUTE p(1)" >/dev/null
[ $FAILED = 0 ] || { [[ $GOT = *54001* ]] && exit 0; bad "expected 2, got $GOT"; }
exit $FAILED
