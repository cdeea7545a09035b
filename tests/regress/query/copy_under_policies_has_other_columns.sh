#!/bin/bash
# Bug: W135
# State: mended
# Promised: COPY TO gives PostgreSQL's answer (P34, P180).
# Happens: for a role under row security PostgreSQL copies SELECT *, generated columns too. The analytic endpoint leaves them out, so later columns shift.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" -c "CREATE TABLE t (a int, twice int GENERATED ALWAYS AS (a * 2) STORED, b int); INSERT INTO t (a, b) VALUES (1, 9); GRANT SELECT ON t TO u" || exit 2
copy() { q "$1" -v VERBOSITY=verbose -c "SET client_min_messages = error" -c "COPY t TO STDOUT CSV" 2>&1; }
[ "$(copy "$U_OLTP")" = 1,9 ] && [ "$(copy "$U_OLAP")" = 1,9 ] || exit 2
q "$OLTP" -c "ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (a > 0)" || exit 2
want=$(copy "$U_OLTP"); got=$(copy "$U_OLAP")
[[ $got == "$want" || $got == *0A000* ]] || bad "expected $want, got $got"
exit $FAILED
