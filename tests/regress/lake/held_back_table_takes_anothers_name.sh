#!/bin/bash
# Bug: W16
# State: mended
. "$(dirname "$0")/../lib.sh"
# docs/iceberg.md: a table's rows "are those of `tidemark rows-at`" at its snapshot's tidemark.lsn, and a held-back one is
# "served as it last was". The catalog takes the name from the newest cut and the rows from an older one. So after the usual
# reload (fill a staging table, swap the names) other engines read `price` as EMPTY, at a position where it had 1,000 rows.
# The store has the latency that the brief asks for. A refusal, the old rows or the new rows would all be right.
up --pageserver-memory 2GB
q "$OLTP" -c "CREATE TABLE price (id int, note text); INSERT INTO price SELECT g, 'old' FROM generate_series(1, 1000) g" \
    -c "CREATE TABLE staging (LIKE price)" || exit 2
tm checkpoint >/dev/null 2>&1 || exit 2
tm store-faults --latency 2s..5s >/dev/null 2>&1 || exit 2
q "$OLTP" -c "BEGIN" -c "INSERT INTO staging SELECT g, (SELECT string_agg(encode(sha512((g * 20 + i)::text::bytea), 'base64'), '')
                         FROM generate_series(1, 18) i) FROM generate_series(1, 220000) g" \
    -c "ALTER TABLE price RENAME TO price_old" -c "ALTER TABLE staging RENAME TO price" -c "COMMIT" || exit 2
tm status --json >"$DIR/status.json"
"$PY" - "$BIN" "$DIR" <<'PYTHON'
import json, signal, subprocess, sys, time
import psycopg
from pyiceberg.catalog.rest import RestCatalog
binary, directory = sys.argv[1:]
s = json.load(open(f"{directory}/status.json"))
keys = {"s3.access-key-id": s["store"]["access_key"], "s3.secret-access-key": s["store"]["secret_key"]}
catalog = RestCatalog("lake", uri=s["catalog_url"], token=s["catalog_token"], warehouse="postgres", **keys)
seen, end = {}, time.time() + 150
while time.time() < end:
    try: table = catalog.load_table("public.price")
    except Exception as error: print("refused:", str(error)[:150]); time.sleep(2); continue
    summary = table.current_snapshot().summary
    seen.setdefault((summary["tidemark.lsn"], summary["tidemark.held-back-from"]), table)
    if summary["tidemark.held-back-from"] or int(summary["total-records"]) > 1000: break
subprocess.run([binary, "store-faults", "--clear", "--dir", f"{directory}/c"], capture_output=True)
failed = 0
for (lsn, held), table in seen.items():
    outside = table.scan(selected_fields=("id",)).to_arrow().num_rows
    rows_at = subprocess.Popen([binary, "rows-at", lsn, "--dir", f"{directory}/c"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    with psycopg.connect(rows_at.stdout.readline().strip()) as c: rows = c.execute("SELECT count(*) FROM price").fetchone()[0]
    rows_at.send_signal(signal.SIGINT); rows_at.wait()
    print(f"{'BAD: ' * (outside != rows)}price at tidemark.lsn {lsn} (held back from {held}): pyiceberg reads {outside} rows, rows-at has {rows}")
    failed |= outside != rows
if not any(held for _, held in seen): print("the table was never served as held back")
sys.exit(failed)
PYTHON
exit $?
