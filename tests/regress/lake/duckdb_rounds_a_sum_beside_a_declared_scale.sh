#!/bin/bash
# Bug: W145
# State: open
# DuckDB rounds a sum beside that of a column with a smaller declared scale, as most prices have. The control has no declared scale.
. "$(dirname "$0")/../lib.sh"
up; q "$OLTP" -c "CREATE TABLE item (price numeric(10, 2), plain numeric, kg numeric); INSERT INTO item VALUES (9.99, 9.99, 0.125), (5, 5, 1.333)" && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR" <<'PYTHON'
import sys
from engines import Engines
it = Engines(f"{sys.argv[1]}/status.json", "postgres@now")
if not it.duckdb("SELECT sum(plain) FROM item UNION ALL SELECT sum(kg) FROM item"): sys.exit(2)
it.duckdb("SELECT sum(price) FROM item UNION ALL SELECT sum(kg) FROM item"); it.duckdb("SELECT coalesce(sum(kg), sum(price)) FROM item")
sys.exit(10 if it.wrong else 0)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
