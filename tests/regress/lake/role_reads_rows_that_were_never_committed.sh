#!/bin/bash
# Bug: S722
# State: mended
# Promised (crates/columns/lake/README.md, docs/security.md): a role gets no more from the catalog than it may read. Beyond SELECT, that is only rows that
# were once in the table. What happens: one transaction loads a table, and blanks or deletes the private rows before it commits. No position ever had those
# values, but the Parquet files that a role with SELECT gets from the query node have them. The control is the same transaction with too few rows to be foreseen.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" -c "CREATE TABLE small (id int, card text, note text); CREATE TABLE large (LIKE small); CREATE TABLE second (LIKE small);
    GRANT SELECT ON small, large, second TO u" &&
    tm checkpoint >/dev/null 2>&1 && tm status --json >"$DIR/status.json" || exit 2
"$PY" -W ignore - "$DIR/status.json" "$U_OLAP" "$BIN" "$DIR/c" <<'PYTHON'
import json, subprocess, sys, time, psycopg, pyarrow.parquet
from pyiceberg.catalog.rest import RestCatalog
status = json.load(open(sys.argv[1]))
def leaked(name: str, rows: int) -> list[str]:
    subprocess.run([sys.argv[3], "checkpoint", "--dir", sys.argv[4]], check=True, capture_output=True)
    with psycopg.connect(status["oltp_url"]) as job:
        job.execute(f"INSERT INTO {name} SELECT n, CASE WHEN n % 10 < 2 THEN 'private-' || n END, repeat('x', 100) FROM generate_series(1, {rows}) n")
        time.sleep(2)
        job.execute(f"UPDATE {name} SET card = NULL WHERE id % 10 = 0")
        job.execute(f"DELETE FROM {name} WHERE id % 10 = 1")
        time.sleep(1)
    with psycopg.connect(sys.argv[2]) as analyst: assert analyst.execute(f"SELECT count(*), count(card) FROM {name}").fetchone() == (rows * 9 // 10, 0)
    table = RestCatalog("lake", uri=status["catalog_url"], credential="u:p", warehouse="postgres@now").load_table(f"public.{name}")
    files = [pyarrow.parquet.read_table(table.io.new_input(task.file.file_path).open()) for task in table.scan().plan_files()]
    cards = [card for file in files for card in file["card"].drop_null().to_pylist()]
    print(f"{name}: SELECT gives no card, and the role's {len(files)} files have {len(cards)} of {rows // 5}: {cards[:3]}")
    # The rows that are left out must not shift those that a later position deletes.
    with psycopg.connect(status["oltp_url"]) as job: right = job.execute(f"DELETE FROM {name} WHERE id % 7 = 0") and job.execute(f"SELECT id FROM {name} ORDER BY 1").fetchall()
    later = RestCatalog("lake", uri=status["catalog_url"], credential="u:p", warehouse="postgres@now").load_table(f"public.{name}")
    if sorted(later.scan().to_arrow()["id"].to_pylist()) != [id for (id,) in right]: print("BAD: a later position has other rows"); sys.exit(10)
    return cards
if leaked("small", 10_000): sys.exit(2)
# The next cut ends it, and may follow the commit at once.
if leaked("large", 100_000) or leaked("second", 100_000): print("BAD: the role has read values that were never committed"); sys.exit(10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
