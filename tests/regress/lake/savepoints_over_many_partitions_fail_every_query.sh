#!/bin/bash
# Bug: B154
# State: mended
# CI: no
# Race: it depends on the load. `taskset -c 0` makes it likelier.
# docs/promises.md: "A huge transaction ... delays queries only on its own table." rows/LIMITS.md says of one that is made of many
# small subtransactions: "Other tables do not wait."
# A load puts 1,000 rows into each of 1,000 daily partitions, each row in a block with EXCEPTION. The cursor bounds its entries for
# each table alone, so it gets a million. It is copied for each step and snapshot, and while the load is open, queries on another table fail:
# here with 53200. With MEMORY=16GiB (the default) and DAYS=3650 they fail with 57P03, and the nodes take some 25 GB in all.
# The control is the same load with no subtransactions.
. "$(dirname "$0")/../lib.sh"
up --query-memory "${MEMORY:-1GB}"
"$PY" - "$OLTP" "$OLAP" "${DAYS:-1000}" <<'PYTHON'
import collections, psycopg, sys, time
writer, reader = (psycopg.connect(url, autocommit=True) for url in sys.argv[1:3])
job, days = psycopg.connect(sys.argv[1]), int(sys.argv[3])
writer.execute("CREATE TABLE bystander (n int); CREATE TABLE price (day int, lane int) PARTITION BY LIST (day)")
for day in range(days): writer.execute(f"CREATE TABLE price_{day} PARTITION OF price FOR VALUES IN ({day})")

def is_unharmed_by(name, handler):
    job.execute(f"DO $$BEGIN FOR d IN 0..{days - 1} LOOP FOR l IN 1..1000 LOOP BEGIN INSERT INTO price VALUES (d, l); {handler} END; END LOOP; END LOOP; END$$")
    outcomes, longest, why, end = collections.Counter(), 0, "", time.time() + 20
    while time.time() < end:
        writer.execute("INSERT INTO bystander VALUES (1)"); began = time.time()
        try: reader.execute("SELECT count(*) FROM bystander"); outcomes["answered"] += 1
        except psycopg.Error as error: outcomes[error.sqlstate] += 1; why = str(error)[:200]
        longest = max(longest, time.time() - began); time.sleep(0.3)
    job.commit()
    print(f"{'BAD: ' * bool(why)}{name}: {dict(outcomes)}, the longest in {longest:.2f} s. {why}", flush=True)
    return not why

if not is_unharmed_by("control", ""): sys.exit(2)
try: sys.exit(0 if is_unharmed_by("subtransactions", "EXCEPTION WHEN unique_violation THEN") else 10)
except psycopg.OperationalError as error: print("A writer lost its connection, which is another bug:", error); sys.exit(2)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
