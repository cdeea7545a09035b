#!/bin/bash
# Bug: W114
# State: mended
# docs/iceberg.md: "With its default settings, an engine gets PostgreSQL's rows or an error."
# A `numeric` with no precision is served as decimal(38, s), where s is the greatest scale of the values that it happens to have.
# Where two decimals need one type and 38 digits do not hold both, DuckDB takes the smaller scale, and rounds. So beside a column
# that has only whole numbers, 9.99 becomes 10: in COALESCE, CASE, UNION and IN. The control declares a precision for the same values.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE item (price numeric, offer numeric); INSERT INTO item VALUES (9.99, NULL), (24.50, 10), (0.49, NULL);
    CREATE TABLE control (price numeric(12, 2), offer numeric(12)); INSERT INTO control TABLE item" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR/status.json" <<'PYTHON'
import sys
from engines import Engines
it = Engines(sys.argv[1])
QUERIES = ["SELECT coalesce(offer, price) FROM {0} ORDER BY price",
           "SELECT sum(CASE WHEN offer IS NULL THEN price ELSE offer END) FROM {0}",
           "SELECT sum(price) FROM (SELECT price FROM {0} UNION ALL SELECT offer FROM {0}) it",
           "SELECT count(*) FROM {0} WHERE price IN (SELECT offer FROM {0})",
           "SELECT sum(coalesce(offer, 0.25)) FROM {0}"]
if not all([it.duckdb(sql.format("control")) for sql in QUERIES]): sys.exit(2)
for sql in QUERIES: it.duckdb(sql.format("item"))
sys.exit(10 if it.wrong else 0)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
