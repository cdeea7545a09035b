#!/bin/bash
# Bug: W153
# State: mended
# docs/iceberg.md: "With its default settings, an engine gets PostgreSQL's rows or an error."
# A jsonb or an enum is served as `c__text`, with no stand-in for `c`. DuckDB then takes `c` for the whole row of a table of that name,
# and `"user"` for its own user's name, as Spark does too. The control has other names, and fails.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE settings (id int, settings jsonb); INSERT INTO settings VALUES (1, '{}'), (2, NULL);
    CREATE TABLE post AS SELECT id, settings AS user FROM settings; CREATE TABLE control AS SELECT id, settings AS body FROM settings;
    CREATE TABLE event AS SELECT 1 AS id, jsonb_build_object('kind', 'click') AS event" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib/default-engines "$PY" - "$DIR" <<'PYTHON'
from engines import *
ask = duckdb()
control("DuckDB", ask, "SELECT count(id) FROM settings")
control("DuckDB", ask, "SELECT count(body) FROM control", refusal="Referenced column .* not found")
QUERIES = ["SELECT id FROM settings WHERE settings IS NULL", 'SELECT count("user") FROM post', "SELECT count(*) FROM event WHERE event->>'kind' = 'click'"]
sys.exit(0 if all([compare("DuckDB", ask, sql, refusal="is served as") for sql in QUERIES]) else 10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
