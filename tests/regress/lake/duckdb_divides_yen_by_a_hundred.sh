#!/bin/bash
# Bug: W123
# State: mended
# W50 rest. docs/iceberg.md: "With its default settings, an engine gets PostgreSQL's rows or an error" (P198).
# Under a currency with no decimals, DuckDB reads money as a hundredth of what it is. The control has lc_monetary = C. Needs localedef, and the locales' sources.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
mkdir "$DIR/locale"; cp -r /usr/lib/locale/C.utf8 "$DIR/locale"; localedef -i ja_JP -f UTF-8 "$DIR/locale/ja_JP.utf8" && chmod -R a+rX "$DIR/locale" || exit 2
LOCPATH=$DIR/locale up
q "$OLTP" -c "CREATE TABLE control AS SELECT 500::money AS price" && [ "$(ask "$OLTP" "SELECT price::numeric FROM control")" = 500.00 ] &&
tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
# The control comes first: under the other currency, PostgreSQL too reads its value as 50000.
PYTHONPATH=$HERE/lib "$PY" - "$DIR" <<'PYTHON' || exit 2
import sys
from engines import Engines
sys.exit(Engines(f"{sys.argv[1]}/status.json").duck.execute("SELECT price FROM control").fetchone()[0] != 500)
PYTHON
q "$OLTP" -c "ALTER DATABASE postgres SET lc_monetary = 'ja_JP.utf8'" && q "$OLTP" -c "CREATE TABLE yen AS SELECT 500::money AS price" &&
[ "$(ask "$OLTP" "SELECT price::numeric FROM yen")" = 500 ] && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
PYTHONPATH=$HERE/lib "$PY" - "$DIR" <<'PYTHON'
import sys
from engines import RENAMED, Engines
it = Engines(f"{sys.argv[1]}/status.json")
if not it.duckdb("SELECT count(*) FROM yen"): sys.exit(2)
it.duckdb("SELECT price::numeric FROM control", RENAMED)
it.duckdb("SELECT price::numeric FROM yen", RENAMED)
sys.exit(10 * bool(it.wrong))
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
