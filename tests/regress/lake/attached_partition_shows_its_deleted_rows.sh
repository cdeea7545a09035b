#!/bin/bash
# Bug: S840
# State: open
# Promised (crates/columns/lake/README.md): a role gets no more than it may read. What happens: rows are deleted from a staging table, which is then attached to a parent that
# the role may read. The parent never had those rows, but the role's files do, until they are compacted. The control is a VACUUM FULL before the ATTACH.
. "$(dirname "$0")/../lib.sh"
up; role
for name in control person; do
    q "$OLTP" -c "CREATE TABLE $name (n int, card text) PARTITION BY RANGE (n); GRANT SELECT ON $name TO u; CREATE TABLE new_$name (LIKE $name);
        INSERT INTO new_$name SELECT n, CASE WHEN n = 1 THEN 'private' END FROM generate_series(1, 1000) n" || exit 2
done
tm checkpoint >/dev/null 2>&1 && q "$OLTP" -c "DELETE FROM new_control WHERE n = 1; DELETE FROM new_person WHERE n = 1" -c "VACUUM FULL new_control" \
    -c "ALTER TABLE control ATTACH PARTITION new_control DEFAULT; ALTER TABLE person ATTACH PARTITION new_person DEFAULT" || exit 2
"$PY" -W ignore - "$(st "s['catalog_url']")" <<'PYTHON'
import sys, pyarrow.parquet
from pyiceberg.catalog.rest import RestCatalog
def cards(name: str) -> list[str]:
    table = RestCatalog("lake", uri=sys.argv[1], credential="u:p", warehouse="postgres@now").load_table(f"public.{name}")
    files = [pyarrow.parquet.read_table(table.io.new_input(task.file.file_path).open()) for task in table.scan().plan_files()]
    assert files
    return [card for file in files for card in file["card"].drop_null().to_pylist()]
if cards("control"): sys.exit(2)
if found := cards("person"): print("BAD: the role has read", found); sys.exit(10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
