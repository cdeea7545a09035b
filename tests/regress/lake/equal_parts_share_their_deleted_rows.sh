#!/bin/bash
# State: mended
# Promised: a query node's snapshot has the rows at its position. A cut's file, converted for a new default, has the same bytes as the file of the tail.
# A row is deleted from one of them, and must not go from the other. The control's files differ.
. "$(dirname "$0")/../lib.sh"
up --cut-interval 1h
q "$OLTP" -c "CREATE TABLE alike AS SELECT generate_series(1, 3) AS n; CREATE TABLE control AS SELECT n + 10 AS n FROM alike" && tm checkpoint >/dev/null 2>&1 || exit 2
for table in alike control; do
    q "$OLTP" -c "ALTER TABLE $table ADD late int DEFAULT 7; INSERT INTO $table SELECT generate_series(1, 3); DELETE FROM $table WHERE ctid = '(0,1)'" || exit 2
done
tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR/status.json" <<'PYTHON'
import sys
from engines import Engines
it = Engines(sys.argv[1], "postgres@now")
def is_right(table: str) -> bool: return all([it.duckdb(f"SELECT n, late FROM {table} ORDER BY n"), it.pyiceberg(table, "n > 0")])
sys.exit(2 if not is_right("control") else 0 if is_right("alike") else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
