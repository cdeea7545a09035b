#!/bin/bash
# Bug: B38
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# B38 and B39, from seed 290603 of the promise check. Large updates follow each other, on small disks and a store of 2 to 5 s.
# A bystander must have each `latest` (P42), and a read of the updated table must not run out of memory (P59). Both depend on timing.
# The query node has less memory than in that run, so that fewer updates fill it.
up --query-memory 400MB --pageserver-disk 64MB --store-latency 2s..5s
q "$OLTP" -c "CREATE TABLE bystander AS SELECT 0 AS n" -c "CREATE TABLE bulk AS SELECT i AS id, 0 AS v, md5(i::text) || repeat('x', 80) AS pad FROM generate_series(1, 1000000) i" || exit 2
pgbench -iq -s 5 "$OLTP" 2>/dev/null || exit 2
pgbench -n -N -c 8 -R 1000 -T 70 "$OLTP" >/dev/null 2>&1 &
"$PY" - "$OLTP" "$OLAP" <<'PYTHON' || bad "a read was refused"
import os, psycopg, sys, threading, time
oltp, olap = sys.argv[1:]
refused = []

def repeat(name, *steps):
    sessions = [(psycopg.connect(url, autocommit=True), sql) for url, sql in steps]
    while True:
        try:
            for session, sql in sessions:
                session.execute(sql)
        except psycopg.Error as error:
            if (name, error.sqlstate) in (("bystander", "57P03"), ("reader", "53200")):
                refused.append(f"{name}: {error}")
        time.sleep(0.1)

for job in [("job", (oltp, "UPDATE bulk SET v = v + 1")),
            ("bystander", (oltp, "UPDATE bystander SET n = n + 1"), (olap, "SELECT n FROM bystander")),
            ("reader", (olap, "SET tidemark.max_wait = '60s'; SELECT sum(v) FROM bulk"))]:
    threading.Thread(target=repeat, args=job, daemon=True).start()
deadline = time.time() + 70
while time.time() < deadline and len(refused) < 3:
    time.sleep(1)
print(*refused, f"{len(refused)} refusals", sep="\n", flush=True)
os._exit(bool(refused))
PYTHON
tm down --now >/dev/null 2>&1
exit $FAILED
