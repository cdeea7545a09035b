#!/bin/bash
# Bug: S722
# State: mended
# Promised (crates/columns/lake/README.md, docs/security.md): a role gets no more from the catalog than it may read, and rows that no position had are never written.
# What happens: one transaction loads a table, blanks the private values and commits at once. The files that a role with SELECT gets from the query node have them.
# The control waits between the UPDATE and the COMMIT, as role_reads_rows_that_were_never_committed.sh does.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" -c "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO u" && tm status --json >"$DIR/status.json" || exit 2
"$PY" -W ignore - "$DIR/status.json" "$BIN" "$DIR/c" <<'PYTHON'
import json, subprocess, sys, time, psycopg, pyarrow.parquet
from pyiceberg.catalog.rest import RestCatalog
status = json.load(open(sys.argv[1]))
def leaked(name: str, pause: int) -> int:
    with psycopg.connect(status["oltp_url"]) as job: job.execute(f"CREATE TABLE {name} (id int, card text, note text)")
    subprocess.run([sys.argv[2], "checkpoint", "--dir", sys.argv[3]], check=True, capture_output=True)
    with psycopg.connect(status["oltp_url"]) as job:
        job.execute(f"INSERT INTO {name} SELECT n, CASE WHEN n % 100 = 0 THEN 'private-' || n END, repeat('x', 100) FROM generate_series(1, 100000) n")
        time.sleep(2)
        job.execute(f"UPDATE {name} SET card = NULL WHERE card IS NOT NULL")
        time.sleep(pause)
    table = RestCatalog("lake", uri=status["catalog_url"], credential="u:p", warehouse="postgres@now").load_table(f"public.{name}")
    assert table.scan().to_arrow()["card"].null_count == 100_000
    files = [pyarrow.parquet.read_table(table.io.new_input(task.file.file_path).open()) for task in table.scan().plan_files()]
    cards = [card for file in files for card in file["card"].drop_null().to_pylist()]
    print(f"{name}: a scan gives no card, and the role's {len(files)} files have {len(cards)} of 1000: {cards[:3]}")
    return len(cards)
if leaked("control", 3): print("the control leaks too"); sys.exit(10)
if sum(leaked(f"prompt_{n}", 0) for n in range(3)): print("BAD: the role has read values that were never committed"); sys.exit(10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
