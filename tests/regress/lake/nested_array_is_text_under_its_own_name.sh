#!/bin/bash
# Bug: W120
# State: mended
# docs/iceberg.md: a column whose equal values can have different texts is served as `c__text`, and an array as a list.
# An array of a domain over an array is served as text, under its own name. The control has the inner arrays.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE DOMAIN weights AS numeric[]; CREATE TABLE cargo (boxes weights[]); INSERT INTO cargo VALUES (ARRAY['{1.0}'::weights]), (ARRAY['{1.00}'::weights]);
    CREATE TABLE control AS SELECT boxes[1] FROM cargo" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR/status.json" <<'PYTHON'
import sys
from engines import RENAMED, Engines
it = Engines(sys.argv[1])
QUERIES = ["SELECT count(DISTINCT boxes) FROM {0}"]
if not all([it.duckdb(sql.format("control")) for sql in QUERIES]): sys.exit(2)
for sql in QUERIES: it.duckdb(sql.format("cargo"), RENAMED)
sys.exit(10 if it.wrong else 0)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
