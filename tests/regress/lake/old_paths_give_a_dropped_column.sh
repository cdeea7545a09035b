#!/bin/bash
# Bug: S723
# State: mended
# Promised (crates/columns/lake/README.md): each request, for a file too, is checked against the grants as they are now, and a role that does not own a table gets no dropped
# column. (docs/iceberg.md:) a REVOKE ends its paths. What happens: a column is withdrawn by REVOKE and dropped, and the role is granted the rest of the table. The paths from
# before, of which it had read nothing, then work again and give that column, for the retention. The control is the table as the role loads it now.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" -c "CREATE TABLE person AS SELECT 1 AS id, 'private' AS ssn; GRANT SELECT ON person TO u" && tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
"$PY" -W ignore - "$DIR/status.json" <<'PYTHON'
import json, sys, psycopg, pyarrow.parquet
from pyiceberg.catalog.rest import RestCatalog
status = json.load(open(sys.argv[1]))
postgres = psycopg.connect(status["oltp_url"], autocommit=True)
load = lambda: RestCatalog("lake", uri=status["catalog_url"], credential="u:p", warehouse="postgres@now").load_table("public.person")
def shows(when: str, table) -> bool:
    try: rows = [pyarrow.parquet.read_table(table.io.new_input(task.file.file_path).open()).to_pylist() for task in table.scan().plan_files()]
    except OSError: rows = "an error"
    print(f"{when}: {rows}")
    return "private" in str(rows)
old = load()
postgres.execute("REVOKE SELECT ON person FROM u")
if shows("The old paths after the REVOKE", old): sys.exit(2)
postgres.execute("ALTER TABLE person DROP ssn; GRANT SELECT ON person TO u")
if shows("The table as it is loaded now", load()): sys.exit(2)
if shows("The old paths now", old): print("BAD: the role has read a dropped column"); sys.exit(10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
