#!/bin/bash
# Bug: W120
# State: open
# docs/iceberg.md: "A column that would be misread gets another name, so that a query which does not know fails."
# An enum's column is `level__text`. No table has another `level`, so that name is free, and the query itself gives it to a list of values.
# The subquery then takes that. The control's column is a text.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TYPE level AS ENUM ('low', 'high'); CREATE TABLE ticket AS SELECT 'low'::level; CREATE TABLE control AS SELECT 'low' AS label" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR/status.json" <<'PYTHON'
import sys
from engines import RENAMED, Engines
it = Engines(sys.argv[1])
SQL = "SELECT count(*) FROM (VALUES ('low'), ('high')) AS wanted ({0}) WHERE {0} IN (SELECT {0}::text FROM {1})"
if not it.duckdb(SQL.format("label", "control")): sys.exit(2)
it.duckdb(SQL.format("level", "ticket"), RENAMED)
sys.exit(10 if it.wrong else 0)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
