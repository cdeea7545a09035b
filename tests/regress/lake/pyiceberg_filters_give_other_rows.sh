#!/bin/bash
# Bug: W123
# State: open
# W1 and W19 rest. docs/iceberg.md: "With its default settings, an engine gets PostgreSQL's rows or an error" (P198).
# pyiceberg's != gives the rows that are older than the column, and its > omits NaN. The control has the column from the start, and no NaN.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up
q "$OLTP" -c "CREATE TABLE item AS SELECT 'NaN'::float8 AS weight; CREATE TABLE control (weight, kind) AS VALUES (8::float8, NULL), (9, 1)" && tm checkpoint >/dev/null 2>&1 &&
q "$OLTP" -c "ALTER TABLE item ADD kind int; INSERT INTO item VALUES (9, 1)" && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR" <<'PYTHON'
import sys
from engines import Engines
it, filters = Engines(f"{sys.argv[1]}/status.json"), ["kind != 2", "weight > 5"]
if not all(it.pyiceberg("control", each) for each in filters): sys.exit(2)
for each in filters + ["kind NOT IN (2, 3)"]: it.pyiceberg("item", each)
sys.exit(10 * bool(it.wrong))
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
