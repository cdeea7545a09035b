#!/bin/bash
# Bug: S6
# State: mended
. "$(dirname "$0")/../lib.sh"; up; role
# S6. "Logins and privileges are PostgreSQL's, as they are now" (docs/security.md).
# PostgreSQL groups integers by int4eq, and denies the query to a role that may not call that. The control calls it by its operator.
q "$OLTP" -c "CREATE TABLE t AS SELECT i % 2 AS n FROM generate_series(1, 10) i; GRANT SELECT ON t TO u" \
    -c "REVOKE EXECUTE ON FUNCTION int4eq FROM PUBLIC" || exit 2
is_denied() { [[ $(q "$1" -c "$2" 2>&1) == *"permission denied for function"* ]]; }
control="SELECT n = 1 FROM t"; grouped="SELECT n, count(*) FROM t GROUP BY n"
is_denied "$U_OLTP" "$control" && is_denied "$U_OLAP" "$control" && is_denied "$U_OLTP" "$grouped" || exit 2

seen=$(q "$U_OLAP" -c "$grouped") && bad "PostgreSQL denies \"$grouped\", and the analytic endpoint gives: $(echo $seen)"
exit $FAILED
