#!/bin/bash
# Bug: B216
# State: mended
# CI: no
# DuckDB is told that a whole `numeric` is a 32-bit integer if another column of the table holds a quotient.
# A count times a price in cents then overflows at two billion. The control has no quotient.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE control (pieces numeric, cents numeric); INSERT INTO control VALUES (2000, 1800000);
    CREATE TABLE line AS SELECT *, 1 / 3.0 AS share FROM control" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib/default-engines "$PY" - "$DIR" <<'PYTHON'
from engines import *
ask = duckdb()
control("DuckDB", ask, "SELECT sum(pieces * cents) FROM control")
sys.exit(0 if compare("DuckDB", ask, "SELECT sum(pieces * cents) FROM line") else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
