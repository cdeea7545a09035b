#!/bin/bash
# Bug: B175
# State: mended
# CI: no
# docs/iceberg.md: a `numeric` with no precision is served as "decimal(38, s), with a scale that holds its values", and only NaN,
# infinities and values of over 38 digits overflow. But the tables of one family share a scale for each column *number*, whatever the column.
# So a 22-digit `parcel.barcode` leaves `quote.ratio` no room for a fraction. Its quotients overflow, and other engines lose the
# column for good. The control has the same tables without the common parent.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE event (id int); CREATE TABLE quote (ratio numeric) INHERITS (event); CREATE TABLE parcel (barcode numeric) INHERITS (event);
    CREATE TABLE control_quote (LIKE quote); CREATE TABLE control_parcel (LIKE parcel);
    INSERT INTO parcel VALUES (1, 1234567890123456789012); INSERT INTO control_parcel TABLE parcel" && tm checkpoint >/dev/null 2>&1 || exit 2
q "$OLTP" -c "INSERT INTO quote VALUES (2, 1 / 3.0); INSERT INTO control_quote TABLE quote" || exit 2
tm checkpoint --compact >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib/default-engines "$PY" - "$DIR" <<'PYTHON'
from engines import *
ask, QUERIES = duckdb(), ["SELECT barcode FROM {}parcel", "SELECT ratio FROM {}quote"]
for sql in QUERIES: control("DuckDB", ask, sql.format("control_"))
sys.exit(0 if all([compare("DuckDB", ask, sql.format("")) for sql in QUERIES]) else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
