#!/bin/bash
# Bug: W711
# State: mended
# Promised (docs/iceberg.md, P203): there is no time travel, and it "gives an error, never other rows". What happens: in `@now` and `@cut`, DuckDB 2.0 answers
# `AT (TIMESTAMP => …)` for any time of the last ten minutes with the rows of the present. The control is DuckDB 1.5.5, which gets an error.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/releases.sh"; engine_of duckdb 2.0.0
up
q "$OLTP" -c "CREATE TABLE booking AS SELECT generate_series(1, 100) n" && tm checkpoint >/dev/null 2>&1 && sleep 2 && before=$(date -u '+%F %T') && sleep 2 &&
    q "$OLTP" -c "DELETE FROM booking WHERE n > 10" && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
travel() { PYTHONPATH=$1:$HERE/lib "$PY" -W ignore - "$DIR/status.json" "$before" <<'PYTHON'
import sys, duckdb
from engines import Engines
is_bad = False
for warehouse in ["postgres@now", "postgres@cut"]:
    duck = Engines(sys.argv[1], warehouse).duck
    assert duck.execute("SELECT count(n) FROM booking").fetchall() == [(10,)]
    try: [(rows,)] = duck.execute(f"SELECT count(n) FROM booking AT (TIMESTAMP => TIMESTAMP '{sys.argv[2]}')").fetchall()
    except duckdb.Error as error: print(f"DuckDB {duckdb.__version__}, {warehouse}: {str(error).splitlines()[0][:150]}"); continue
    is_bad |= rows != 100
    print(f"{'BAD: ' * (rows != 100)}DuckDB {duckdb.__version__}, {warehouse}: the table had 100 rows before the DELETE, and time travel to then gives {rows}")
sys.exit(10 * is_bad)
PYTHON
}
travel "" || exit 2
travel "$ENGINE"
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
