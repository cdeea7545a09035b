#!/bin/bash
# Bug: W145
# State: mended
# Promised: an engine gets PostgreSQL's rows or an error. DuckDB rounds two sums that meet to the smaller scale. Here each pair of everyday
# sums meets, over numerics with no precision, and none may fail either. Filters use the files' bounds, of which some are negative.
# With LOADED_BY, that program loads and publishes the table, and nothing writes to it after the upgrade.
. "$(dirname "$0")/../lib.sh"
NEW=$BIN; BIN=${LOADED_BY:-$BIN}
up
q "$OLTP" -c "CREATE TABLE sale (id int, price numeric, pieces numeric, cut numeric, rate numeric) PARTITION BY LIST (id);
    CREATE TABLE refund PARTITION OF sale FOR VALUES IN (0); CREATE TABLE sold PARTITION OF sale DEFAULT;
    INSERT INTO sale VALUES (0, -19.90, -2, 0.1, 1.5), (1, 9.99, 3, 0.07, 1.084512), (2, 1249.55, 10, 0.15, 0.006731), (3, 4310.01, 1800, 0.03, 17.250003)" || exit 2
tm checkpoint >/dev/null 2>&1 || exit 2
if [ "$BIN" != "$NEW" ]; then tm down >/dev/null 2>&1 || exit 2; BIN=$NEW; up; tm checkpoint >/dev/null 2>&1 || exit 2; fi
tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR/status.json" <<'PYTHON'
import itertools, sys
from engines import Engines
it = Engines(sys.argv[1])
TERMS = ["price", "pieces", "price * pieces", "price * (1 - cut)", "price * pieces * (1 - cut)", "price * rate", "price + 0.005"]
queries = [f"SELECT sum({a}) FROM sale UNION ALL SELECT sum({b}) FROM sale ORDER BY 1" for a, b in itertools.combinations(TERMS, 2)]
queries += [f"SELECT count(*) FROM sale WHERE {test}" for test in ["pieces >= '10.4'", "price >= '9.994'", "price < '999999999'", "price < -1", "price = -19.9", "pieces > 10"]]
sys.exit(0 if all([it.duckdb(sql) for sql in queries]) else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
