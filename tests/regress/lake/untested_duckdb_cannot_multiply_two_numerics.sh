#!/bin/bash
# Bug: B844
# State: mended
# Promised (docs/iceberg.md): an untested DuckDB is served, and only "a product of four such columns fails from a million on". What happens: it is now told
# the stored decimal(18, 8), so a product of two numerics with no precision overflows from 100 on. 1.5.0 stands for 1.4.3, 1.5.2 and the like. The control is 1.5.5.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE sale (price numeric, pieces numeric); INSERT INTO sale VALUES (24.50, 5)" && tm checkpoint >/dev/null 2>&1 || exit 2
tm status --json >"$DIR/status.json" || exit 2
ask() { local engine=${TIDEMARK_VENV:-/tmp/tidemark-checks-venv}-duckdb-$1; [ -d "$engine" ] || exit 2
    PYTHONPATH=$engine:$HERE/lib "$PY" -W ignore - "$DIR/status.json" "$2" <<'PYTHON'
import sys, duckdb
from engines import Engines
it = Engines(*sys.argv[1:])
print("DuckDB", duckdb.__version__, "in", sys.argv[2])
for sql in ["SELECT sum(price * pieces) FROM sale"]:
    right = it.postgres.execute(sql).fetchall()
    try: answer = it.duck.execute(sql).fetchall()
    except duckdb.Error as error: answer = str(error)[:200]
    is_wrong = answer != right
    it.wrong += is_wrong
    print(f"{'BAD: ' * is_wrong}{sql}: PostgreSQL {right}, DuckDB {answer}")
sys.exit(10 * bool(it.wrong))
PYTHON
}
ask 1.5.5 postgres || exit 2
for how in 1.5.0:postgres@now 1.5.0:postgres@cut; do ask "${how%:*}" "${how#*:}"; case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac; done
exit "$FAILED"
