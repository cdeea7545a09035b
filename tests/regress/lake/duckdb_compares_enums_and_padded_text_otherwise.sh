#!/bin/bash
# Bug: W123
# State: open
# W50 rest. docs/iceberg.md: "With its default settings, an engine gets PostgreSQL's rows or an error" (P198). It admits only another sort order.
# A filter or max() on an enum gives other rows, and the literal that PostgreSQL prints for a char(n) matches nothing. Plain equality is the control.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up
q "$OLTP" -c "CREATE TYPE level AS ENUM ('low', 'medium', 'high'); CREATE TABLE ticket (level level, queue char(4));
    INSERT INTO ticket VALUES ('low', 'ab'), ('medium', 'ab'), ('high', 'ab')" && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR" <<'PYTHON'
import sys
from engines import RENAMED, Engines
it = Engines(f"{sys.argv[1]}/status.json")
if it.duckdb("SELECT count(*) FROM ticket WHERE level = 'high' AND queue = 'ab'", RENAMED) is False or not it.duckdb("SELECT count(*) FROM ticket"): sys.exit(2)
for each in ["count(*) FROM ticket WHERE level >= 'medium'", "max(level)::text FROM ticket", "count(*) FROM ticket WHERE queue = 'ab  '"]: it.duckdb(f"SELECT {each}", RENAMED)
sys.exit(10 * bool(it.wrong))
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
