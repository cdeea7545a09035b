#!/bin/bash
# Bug: W114
# State: open
# W114 rest. docs/iceberg.md: "With its default settings, an engine gets PostgreSQL's rows or an error."
# DuckDB rounds a quotient that meets a product of large numbers, though no value in the answer has over 22 digits. The control has no product.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE item AS SELECT 1 / 3.0 AS share, 1e15 AS grams, 4e18 AS atoms" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR/status.json" <<'PYTHON'
import sys
from engines import Engines
it = Engines(sys.argv[1])
if not it.duckdb("SELECT coalesce(share, grams) FROM item"): sys.exit(2)
it.duckdb("SELECT coalesce(share, atoms * 2) FROM item")
sys.exit(10 if it.wrong else 0)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
