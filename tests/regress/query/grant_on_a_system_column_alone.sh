#!/bin/bash
# Bug: B73
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# B73. A role whose only grant on a table is on `tableoid` is denied that column.
up; role
# The row store may answer, with its notice.
export PGOPTIONS="-c client_min_messages=warning"
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE control AS SELECT 1 AS n;
              GRANT SELECT (tableoid) ON t TO u; GRANT SELECT ON control TO u" || exit 2
[ "$(q "$U_OLAP" -c "SELECT tableoid FROM control")" = "$(q "$U_OLTP" -c "SELECT tableoid FROM control")" ] || exit 2
expected=$(q "$U_OLTP" -c "SELECT tableoid FROM t") || exit 2
actual=$(q "$U_OLAP" -c "SELECT tableoid FROM t" 2>&1)
[ "$actual" = "$expected" ] || bad "PostgreSQL gives $expected, and we give: $actual"
exit $FAILED
