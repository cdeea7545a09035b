#!/bin/bash
# Bug: B1
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# As promises/bulk_update_stalls_a_bystander, but small tables and the catalogs change only now and then. Their last changes are in
# layers that the bulk update has made large, and which nothing has read for a while.
up --pageserver-disk "${DISK:-64MB}" --store-latency 2s..5s
q "$OLTP" -c "CREATE TABLE bystander AS SELECT 0 AS n" -c "CREATE TABLE seldom0 AS SELECT 0 AS n" -c "CREATE TABLE seldom1 AS SELECT 0 AS n" \
    -c "CREATE TABLE seldom2 AS SELECT 0 AS n" -c "CREATE TABLE bulk AS SELECT i AS id, 0 AS v, md5(i::text) || repeat('x', 80) AS pad FROM generate_series(1, 1000000) i" || exit 2
q "$OLAP" -c "SET tidemark.max_wait = '100s'" -c "SELECT count(*) FROM bulk, bystander" >/dev/null || exit 2
( while q "$OLTP" -c "UPDATE bulk SET v = v + 1"; do sleep 45; done ) 2>/dev/null & JOB=$!
"$PY" - "$OLTP" "$OLAP" <<'PYTHON' || bad "the bystander was not served"
import psycopg, sys, time
rows, columns = (psycopg.connect(url, autocommit=True) for url in sys.argv[1:])
start, slowest, refused, turns = time.time(), 0, 0, 0
while time.time() - start < 150 and refused < 3:
    table, began = "bystander", time.time()
    if began - start > 20 * (turns + 1):
        turns += 1
        table = f"seldom{turns % 3}"
        if turns % 2 == 0: rows.execute(f"ALTER TABLE {table} ADD COLUMN c{turns} int; CREATE TABLE new{turns} (n int)")
    rows.execute(f"UPDATE {table} SET n = n + 1")
    try:
        columns.execute(f"SELECT n FROM {table}")
    except psycopg.errors.CannotConnectNow as error:
        refused += 1
        print(f"{time.time() - start:.0f} s, {table}: {error}")
    slowest = max(slowest, time.time() - began)
    time.sleep(0.1)
print(f"the slowest commit and query took {slowest:.1f} s, and latest was refused {refused} times")
sys.exit(refused > 0)
PYTHON
kill $JOB 2>/dev/null; tm down --now >/dev/null 2>&1
exit $FAILED
