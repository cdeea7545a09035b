#!/bin/bash
# Bug: W842
# State: mended
# Promised (docs/iceberg.md): with its default settings, an engine gets PostgreSQL's rows or an error. DuckDB 1.4.4 is tested, and 1.5.0 is served in `@now`.
# What happens: these skip a file whose manifest entry has no count of nulls for a field. So `IS NULL` misses all rows that are older than an added column,
# and finds no null array. In 1.4.4 `IS NOT NULL` finds no array either. The control is DuckDB 1.5.5.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE customer AS SELECT id, CASE WHEN id <= 40 THEN ARRAY[id] END AS tags FROM generate_series(1, 100) id" && tm checkpoint >/dev/null 2>&1 &&
    q "$OLTP" -c "ALTER TABLE customer ADD deleted_at timestamptz; UPDATE customer SET deleted_at = now() WHERE id = 1" && tm checkpoint >/dev/null 2>&1 || exit 2
tm status --json >"$DIR/status.json" || exit 2
ask() { local engine=${TIDEMARK_VENV:-/tmp/tidemark-checks-venv}-duckdb-$1; [ -d "$engine" ] || exit 2
    PYTHONPATH=$engine:$HERE/lib "$PY" -W ignore - "$DIR/status.json" "$2" <<'PYTHON'
import sys, duckdb
from engines import Engines
it = Engines(*sys.argv[1:])
print("DuckDB", duckdb.__version__, "in", sys.argv[2])
# 1.4.4 shows only the status.
refusal = {"1.4.4": "tables/customer' returned an error response (HTTP 400)", "1.5.0": "would miss the nulls"}.get(duckdb.__version__)
for sql in [f"SELECT count(*) FROM customer WHERE {test}" for test in ["deleted_at IS NULL", "tags IS NULL", "tags IS NOT NULL"]]:
    right = it.postgres.execute(sql).fetchall()
    try: answer = it.duck.execute(sql).fetchall()
    except duckdb.Error as error: answer = str(error)
    is_wrong = answer != right and not (refusal and refusal in str(answer))
    it.wrong += is_wrong
    print(f"{'BAD: ' * is_wrong}{sql}: PostgreSQL {right}, DuckDB {answer}")
sys.exit(10 * bool(it.wrong))
PYTHON
}
ask 1.5.5 postgres || exit 2
for how in 1.4.4:postgres 1.4.4:postgres@now 1.5.0:postgres@now; do ask "${how%:*}" "${how#*:}"; case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac; done
exit $FAILED
