#!/bin/bash
# Bug: B756
# State: mended
# Promised (docs/iceberg.md): "DuckDB from 1.5" reads the last commit in the default warehouse, and any engine reads `@now` and `@cut`. What happens: DuckDB 2.0 fails on
# every table in the default warehouse, and 1.5.0 to 1.5.3 on every table in all three. The control is DuckDB 1.5.5.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/releases.sh"
up
q "$OLTP" -c "CREATE TABLE booking AS SELECT generate_series(1, 100) n" && tm checkpoint >/dev/null 2>&1 && sleep 2 && tm status --json >"$DIR/status.json" || exit 2
ask() { PYTHONPATH=$1:$HERE/lib "$PY" -W ignore - "$DIR/status.json" ${WAREHOUSES:-postgres postgres@now postgres@cut} <<'PYTHON'
import sys, duckdb
from engines import Engines
is_bad = False
for warehouse in sys.argv[2:]:
    duck = Engines(sys.argv[1], warehouse).duck
    try: answer = duck.execute("SELECT sum(n) FROM booking").fetchone()[0]
    except duckdb.Error as error: answer = str(error).splitlines()[0][:230]
    is_bad |= answer != 5050
    print(f"{'BAD: ' * (answer != 5050)}DuckDB {duckdb.__version__}, {warehouse}: {answer}")
sys.exit(10 * is_bad)
PYTHON
}
ask "" || exit 2
for version in 2.0.0 1.5.3; do engine_of duckdb $version; ask "$ENGINE"; case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac; done
exit $FAILED
