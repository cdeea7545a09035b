#!/bin/bash
# Bug: W146
# State: open
# Needs: Spark
# W146. docs/iceberg.md: "With its default settings, an engine gets PostgreSQL's rows or an error."
# Spark casts the default of `lead` to the column's type, and makes null of what does not fit. The control's default is small. See ../python-spark for what it needs.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE tariff AS SELECT 10.5 AS from_kg" && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$HERE/python-spark" - "$DIR" <<'PYTHON'
import sys
from engines import Engines
from spark import spark
it = Engines(f"{sys.argv[1]}/status.json")
ask = spark(sys.argv[1], it.status)
small, large = (f"SELECT lead(from_kg, 1, {default}) OVER (ORDER BY from_kg) FROM tariff" for default in [99, 99999])
if not it.compare("Spark", small, lambda: ask(small)): sys.exit(2)
it.compare("Spark", large, lambda: ask(large))
sys.exit(10 if it.wrong else 0)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
