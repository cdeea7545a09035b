#!/bin/bash
# Bug: W153
# State: mended
# Needs: Spark
# W153. docs/iceberg.md: "With its default settings, an engine gets PostgreSQL's rows or an error."
# A jsonb column `grouping__id` is served under another name, and Spark takes the free one for its own number of a grouping set.
# The control counts the rows. See ../python-spark for what it needs.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 AS id, NULL::jsonb AS grouping__id; ALTER TABLE t ADD PRIMARY KEY (id)" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$HERE/python-spark" - "$DIR" <<'PYTHON'
import sys
from engines import Engines
from spark import spark
it = Engines(f"{sys.argv[1]}/status.json")
ask = spark(sys.argv[1], it.status)
control, sql = "SELECT count(id) FROM t", "SELECT grouping__id IS NULL FROM t GROUP BY GROUPING SETS ((id))"
if not it.compare("Spark", control, lambda: ask(control)): sys.exit(2)
it.compare("Spark", sql, lambda: ask(sql))
sys.exit(10 if it.wrong else 0)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
