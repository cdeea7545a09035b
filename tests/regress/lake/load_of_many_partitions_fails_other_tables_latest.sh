#!/bin/bash
# Bug: B154
# State: mended
# CI: no
# docs/promises.md: "A query waits only for the tables that it reads. A huge transaction ... delays queries only on its own table."
# One INSERT of 20,000 tracks goes into 200 partitions, with default settings. The step that meets its commit runs out of time, and leaves
# a small busy table behind too. A query node has 32 leaps at a time, in a queue, so that table's leap waits for the partitions'.
# Its `latest` fails with 57P03, "it is still taking in a large change". The control puts the same rows into 4 partitions.
. "$(dirname "$0")/../lib.sh"
load() { up; "$PY" - "$OLTP" "$OLAP" "$1" "${ROWS:-20000}" <<'PYTHON'
import collections, psycopg, sys, threading, time
job, writer, reader = (psycopg.connect(sys.argv[it], autocommit=True) for it in (1, 1, 2))
partitions, rows = map(int, sys.argv[3:])
job.execute("CREATE TABLE trip (day int, track path) PARTITION BY LIST (day)")
for day in range(partitions): job.execute(f"CREATE TABLE trip_{day} PARTITION OF trip FOR VALUES IN ({day})")
job.execute("CREATE TABLE bystander (n int)"); end = time.time() + 600
def write():
    while time.time() < end: writer.execute("INSERT INTO bystander VALUES (1)"); time.sleep(0.002)
thread = threading.Thread(target=write, daemon=True); thread.start(); time.sleep(2)
job.execute(f"INSERT INTO trip SELECT n % {partitions}, (SELECT ('[' || repeat('(1.5,2.5),', 5000) || '(0,0)]')::path) FROM generate_series(1, {rows}) n")
outcomes, longest, why, end = collections.Counter(), 0, "", time.time() + 12
while time.time() < end:
    began = time.time()
    try: reader.execute("SELECT count(*) FROM bystander"); outcomes["answered"] += 1
    except psycopg.Error as error: outcomes[error.sqlstate] += 1; why = str(error)[:200]
    longest = max(longest, time.time() - began); time.sleep(0.1)
thread.join()
print(f"{partitions} partitions: {dict(outcomes)}, the longest in {longest:.2f} s. {why}")
sys.exit(10 if why else 0)
PYTHON
}
load 4 || exit 2
tm down --now >/dev/null 2>&1; rm -rf "$DIR/c"
load 200; case $? in 0) ;; 10) bad "a table that the load did not touch cannot be read" ;; *) exit 2 ;; esac
exit $FAILED
