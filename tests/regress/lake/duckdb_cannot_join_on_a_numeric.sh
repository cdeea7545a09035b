#!/bin/bash
# Bug: B843
# State: open
# Promised (docs/iceberg.md): DuckDB 1.5.3 to 1.5.5 are tested and served. What happens: they are told of another decimal than the files have for a numeric with no precision,
# and cannot push a join's filter through that cast. The control is DuckDB 2.0.0.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE item AS SELECT id, id::numeric AS code FROM generate_series(1, 1000) id" && tm checkpoint >/dev/null 2>&1 || exit 2
tm status --json >"$DIR/status.json" || exit 2
ask() { local engine=${TIDEMARK_VENV:-/tmp/tidemark-checks-venv}-duckdb-$1; [ -d "$engine" ] || exit 2
    PYTHONPATH=$engine:$HERE/lib "$PY" -W ignore - "$DIR/status.json" "$2" <<'PYTHON'
import sys, duckdb
from engines import Engines
it = Engines(*sys.argv[1:])
print("DuckDB", duckdb.__version__, "in", sys.argv[2])
for sql in ["SELECT count(*) FROM item a JOIN item b USING (code) WHERE b.id IN (5, 12, 150)"]:
    right = it.postgres.execute(sql).fetchall()
    try: answer = it.duck.execute(sql).fetchall()
    except duckdb.Error as error: answer = str(error)[:200]
    is_wrong = answer != right
    it.wrong += is_wrong
    print(f"{'BAD: ' * is_wrong}{sql}: PostgreSQL {right}, DuckDB {answer}")
sys.exit(10 * bool(it.wrong))
PYTHON
}
ask 2.0.0 postgres || exit 2
for how in 1.4.4:postgres 1.5.3:postgres 1.5.4:postgres 1.5.5:postgres; do ask "${how%:*}" "${how#*:}"; case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac; done
exit $FAILED
