#!/bin/bash
# Bug: B39
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# B39. A table of 40,000 rows is updated several times a second, and vacuumed now and then, while the publisher is held for seconds at a time.
# The node has room for nine such updates. Reads at `latest` and in the past must be right, and must not find that room used up.
up --query-memory 200MB --cut-interval 300ms --step-blocks 64
"$PY" - "$OLTP" "$OLAP" "$DIR/c" <<'PYTHON' || bad "a read was refused, or wrong"
import collections, glob, os, psycopg, random, sys, threading, time
oltp, olap, cluster = sys.argv[1:]
writer = psycopg.connect(oltp, autocommit=True)
writer.execute("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT n, 0::bigint AS v FROM generate_series(1, 40000) n")
oid = writer.execute("SELECT 't'::regclass::oid").fetchone()[0]
totals, end, history, outcomes = "SELECT count(*), sum(v), sum(n * (v % 1000)) FROM t", time.time() + 100, [], collections.Counter()

def read(session, at, want):
    try:
        session.execute(f"SET tidemark.read_at = '{at}'")
        outcomes["right" if session.execute(totals).fetchone() == want else "WRONG"] += 1
    except psycopg.Error as error:
        outcomes[error.sqlstate] += 1

def hold():
    files = [node + "/hold-transcoder" for node in glob.glob(cluster + "/nodes/pageserver-*")]
    while time.time() < end:
        step = random.choice(["", str(oid), "uploaded"])
        for file in files:
            open(file, "w").write(step)
        time.sleep(random.uniform(2, 7))
        for file in files:
            os.remove(file)
        time.sleep(random.choice([0.1, 0.3, 1]))

def read_the_past():
    session = psycopg.connect(olap, autocommit=True)
    while time.time() < end:
        time.sleep(0.3)
        if history:
            read(session, *random.choice(history[-12:]))

threads = [threading.Thread(target=job) for job in (hold, read_the_past)]
for thread in threads:
    thread.start()
reader = psycopg.connect(olap, autocommit=True)
reader.execute("SET tidemark.max_wait = '30s'")
while time.time() < end:
    some = f"n % 7 = {random.randrange(7)}"
    changes = {"UPDATE t SET v = v + 1": 10, f"UPDATE t SET v = v + n WHERE {some}": 2, "UPDATE t SET v = v + 1 WHERE n < 20000": 3, "VACUUM t": 1, "VACUUM FULL t": 0.2,
               f"WITH gone AS (DELETE FROM t WHERE {some} RETURNING *) INSERT INTO t SELECT n, v + 3 FROM gone": 2}
    writer.execute(random.choices(list(changes), changes.values())[0])
    want = writer.execute(totals).fetchone()
    history.append((writer.execute("SELECT pg_current_wal_lsn()::text").fetchone()[0], want))
    if random.random() < 0.8:
        read(reader, "latest", want)
for thread in threads:
    thread.join()
print(dict(outcomes))
sys.exit(set(outcomes) != {"right"})
PYTHON
tm down --now >/dev/null 2>&1
exit $FAILED
