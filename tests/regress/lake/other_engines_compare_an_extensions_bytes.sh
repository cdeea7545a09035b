#!/bin/bash
# Bug: W120
# State: mended
# docs/iceberg.md: "A column that would be misread gets another name, so that a query which does not know fails."
# A column of an extension's type keeps its name, and holds the bytes that PostgreSQL has on disk. So does a regclass or a regconfig.
# DuckDB compares those bytes with the text in a condition, and finds no row. The control has the same values as text.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE EXTENSION ltree; CREATE EXTENSION isn;
    CREATE TABLE book (shelf ltree, code ean13, written_in regconfig); INSERT INTO book VALUES ('science.stars', '400-638133393-1', 'english');
    CREATE TABLE control AS SELECT shelf::text, code::text, written_in::text FROM book" || exit 2
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR/status.json" <<'PYTHON'
import sys
from engines import RENAMED, Engines
it = Engines(sys.argv[1])
CONDITIONS = ["shelf = 'science.stars'", "shelf::text LIKE 'science.%'", "code = '400-638133393-1'", "written_in::text = 'english'"]
if not all([it.duckdb(f"SELECT count(*) FROM control WHERE {condition}") for condition in CONDITIONS]): sys.exit(2)
for condition in CONDITIONS: it.duckdb(f"SELECT count(*) FROM book WHERE {condition}", RENAMED)
sys.exit(10 if it.wrong else 0)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
