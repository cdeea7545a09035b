#!/bin/bash
# Bug: W145
# State: mended
# W114 rest. docs/iceberg.md: "With its default settings, an engine gets PostgreSQL's rows or an error."
# A `numeric` with no precision that has only whole numbers is served with scale 0. DuckDB's sum of it is decimal(38, 0), beside which
# another sum is rounded. A quoted literal is rounded to that scale too. The control has the same numbers, with 10 written as 10.00.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE item (price numeric, offer numeric, sizes numeric[], debt numeric); INSERT INTO item VALUES (9.99, NULL, '{}', NULL), (24.50, 10, '{3}', -11);
    CREATE TABLE control (price numeric, offer numeric, sizes numeric[], debt numeric); INSERT INTO control VALUES (9.99, NULL, '{}', NULL), (24.50, 10.00, '{3.00}', -11.00)" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR/status.json" <<'PYTHON'
import sys
from engines import Engines
it = Engines(sys.argv[1])
QUERIES = ["SELECT sum(price) FROM {0} UNION ALL SELECT sum(offer) FROM {0} ORDER BY 1",
           "SELECT greatest(sum(price), sum(offer)) FROM {0}",
           "SELECT coalesce(sum(offer), sum(price)) FROM {0} WHERE offer IS NULL",
           "SELECT greatest(sum(price), sum(sizes[1])), least(-sum(price), sum(debt)) FROM {0}",
           "SELECT count(*) FROM {0} WHERE offer >= '10.4'"]
if not all([it.duckdb(sql.format("control")) for sql in QUERIES]): sys.exit(2)
sys.exit(0 if all([it.duckdb(sql.format("item")) for sql in QUERIES]) else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
