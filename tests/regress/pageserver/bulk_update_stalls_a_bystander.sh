#!/bin/bash
# Bug: B1
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# P42: beside a large job, "a bystander with a table of its own must have each commit within 5 s and each `latest` within `max_wait`" (docs/promises.md).
# With pageservers whose disk is smaller than the data in use, and the brief's store of 2 to 5 s, an UPDATE of another table
# has the bystander's `latest` refused for tens of seconds. DISK=16GB is the control. docs/faults.md lists this as open.
up --pageserver-disk "${DISK:-64MB}" --store-latency 2s..5s
q "$OLTP" -c "CREATE TABLE bystander AS SELECT 0 AS n" -c "CREATE TABLE bulk AS SELECT i AS id, 0 AS v, md5(i::text) || repeat('x', 80) AS pad FROM generate_series(1, 1000000) i" &&
pgbench -iq -s 10 "$OLTP" 2>/dev/null || exit 2
q "$OLAP" -c "SET tidemark.max_wait = '100s'" -c "SELECT count(*) FROM bulk, bystander" >/dev/null || exit 2
pgbench -n -N -c 8 -R 1000 -T 100 "$OLTP" >/dev/null 2>&1 & LOAD=$!
( for i in 1 2 3 4 5 6; do q "$OLTP" -c "UPDATE bulk SET v = v + 1"; sleep 5; done ) 2>/dev/null & JOB=$!
"$PY" - "$OLTP" "$OLAP" <<'PYTHON' || bad "the bystander was not served"
import psycopg, sys, time
rows, columns = (psycopg.connect(url, autocommit=True) for url in sys.argv[1:])
start, slowest, refused = time.time(), 0, 0
while time.time() - start < 100 and refused < 3:
    began = time.time()
    rows.execute("UPDATE bystander SET n = n + 1")
    slowest = max(slowest, time.time() - began)
    try:
        columns.execute("SELECT n FROM bystander")
    except psycopg.errors.CannotConnectNow as error:
        refused += 1
        print(f"{time.time() - start:.0f} s: {error}")
    time.sleep(0.1)
print(f"the slowest commit took {slowest:.1f} s, and latest was refused {refused} times")
sys.exit(slowest > 5 or refused > 0)
PYTHON
kill $LOAD $JOB 2>/dev/null; tm down --now >/dev/null 2>&1
exit $FAILED
