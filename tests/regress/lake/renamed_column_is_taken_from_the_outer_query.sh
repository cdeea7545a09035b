#!/bin/bash
# Bug: W120
# State: mended
# docs/iceberg.md: "A column that would be misread gets another name, so that a query which does not know fails."
# It fails only if nothing else has the old name. In `day IN (SELECT day FROM closed)` the outer table has it, so the condition holds
# for every row. One infinite date is enough to turn a report that was right into one that is wrong. The control has none.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE visit (day date); INSERT INTO visit VALUES ('2026-01-01'), ('2026-01-02'), ('2026-01-03');
    CREATE TABLE closed (day date); INSERT INTO closed VALUES ('2026-01-01'), ('infinity');
    CREATE TABLE control (day date); INSERT INTO control VALUES ('2026-01-01'), ('9999-12-31')" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR/status.json" <<'PYTHON'
import sys
from engines import RENAMED, Engines
it = Engines(sys.argv[1])
QUERIES = ["SELECT count(*) FROM visit WHERE day IN (SELECT day FROM {0})", "SELECT count(*) FROM visit WHERE day NOT IN (SELECT day FROM {0})"]
if not all([it.duckdb(sql.format("control")) for sql in QUERIES]): sys.exit(2)
for sql in QUERIES: it.duckdb(sql.format("closed"), RENAMED)
sys.exit(10 if it.wrong else 0)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
