#!/bin/bash
. "$(dirname "$0")/../lib.sh"
# B55 and C39, after seed 290603 of the promise check. Large updates follow each other, on small disks and a store of 2 to 5 s, while six sessions read the table's past.
# Within 120 s of the last update `latest` must give the table (P7), and no read may go without a reply for 120 s (P86). Both depend on timing.
up --query-memory 3GB --pageserver-disk 64MB --store-latency 2s..5s
q "$OLTP" -c "CREATE TABLE bulk AS SELECT i AS id, 0 AS v, md5(i::text) || repeat('x', 80) AS pad FROM generate_series(1, 1000000) i" || exit 2
pgbench -iq -s 5 "$OLTP" 2>/dev/null || exit 2
pgbench -n -N -c 8 -R 1000 -T 160 "$OLTP" >/dev/null 2>&1 &
"$PY" - "$OLTP" "$OLAP" <<'PYTHON' || bad "the table was not read in time"
import os, psycopg, random, sys, threading, time
oltp, olap = sys.argv[1:]
positions, asked, waits = [], {}, [0]

def answers(session, at):
    try:
        session.execute(f"SET tidemark.read_at = '{at}'")
        return bool(session.execute("SELECT sum(v) FROM bulk"))
    except psycopg.Error:
        return False

def read_the_past(reader):
    session = psycopg.connect(olap, autocommit=True)
    while not time.sleep(0.3):
        if positions:
            asked[reader] = time.time()
            answers(session, random.choice(positions[-3:]))
            waits.append(time.time() - asked.pop(reader))

for reader in range(6):
    threading.Thread(target=read_the_past, args=(reader,), daemon=True).start()
writer, end = psycopg.connect(oltp, autocommit=True), time.time() + 40
while time.time() < end:
    writer.execute("UPDATE bulk SET v = v + 1")
    positions.append(writer.execute("SELECT pg_current_wal_lsn()::text").fetchone()[0])
session, updated = psycopg.connect(olap, autocommit=True), time.time()
while not answers(session, "latest") and time.time() < updated + 120:
    time.sleep(0.3)
late, longest = time.time() - updated, max(waits + [time.time() - since for since in list(asked.values())])
print(f"{len(positions)} updates; `latest` was tried for {late:.0f} s; the longest read of the past waited {longest:.0f} s", flush=True)
os._exit(max(late, longest) >= 120)
PYTHON
tm down --now >/dev/null 2>&1
exit $FAILED
