#!/bin/bash
# Bug: C1
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# "No fault ... crashes a process that it did not strike", and here there is no fault at all: only INSERTs and checkpoints.
# PostgreSQL changes a free-space map's "next slot" hint while the page is being written. The shim takes the checksum of a
# copy and then writes the original, so the file no longer fits its sum, and the next read ends the primary as "damaged".
# The small shared_buffers and the ALTERs (after which a backend asks the map again, as a new one does) only make it come soon.
# CONTROL=1 leaves out the ALTERs.
up --set shared_buffers=1MB --set autovacuum=off
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE filler AS SELECT g AS id, repeat('x', 900) AS pad FROM generate_series(1, 4000) g;
CREATE INDEX ON filler (id);
SELECT format('CREATE TABLE t%s AS SELECT g AS a FROM generate_series(1, 400000) g', w), format('DELETE FROM t%s WHERE a %% 200 > 0', w),
       format('VACUUM t%s', w) FROM generate_series(1, 3) w \gexec
SQL
term=$(st "s['term']")
"$PY" - "$OLTP" "${SECONDS_MAX:-60}" "${CONTROL:-}" <<'PY'
import multiprocessing as mp, psycopg, sys, time
url, end, stop = sys.argv[1], time.time() + int(sys.argv[2]), mp.Event()
def repeat(*statements):
    try:
        with psycopg.connect(url, autocommit=True, prepare_threshold=None) as c:
            while time.time() < end and not stop.is_set():
                for statement in statements: c.execute(statement)
    except psycopg.OperationalError as error:
        if not stop.is_set(): print(f"{int(sys.argv[2]) - end + time.time():.1f} s in: {error.sqlstate} {str(error).splitlines()[0]}\n", end="")
        stop.set()
inserts = "DO $$ BEGIN FOR i IN 1..60 LOOP INSERT INTO t{0} SELECT 1 FROM generate_series(1, CASE i WHEN 30 THEN 230 ELSE 1 END); ALTER TABLE t{0} SET (fillfactor = 100); END LOOP; END $$"
if sys.argv[3]: inserts = inserts.replace("ALTER TABLE t{0} SET (fillfactor = 100);", "PERFORM pg_sleep(0.0001);")
other_pages = "SET enable_seqscan = off; SET enable_bitmapscan = off; SELECT count(pad) FROM filler WHERE id > 0"
jobs = [mp.Process(target=repeat, args=(inserts.format(w), other_pages)) for w in (1, 2, 3)] + [mp.Process(target=repeat, args=("CHECKPOINT",))]
for job in jobs: job.start()
for job in jobs: job.join()
PY
sleep 2
if grep -h "must end" "$DIR"/c/logs/primary-*.log; then bad "the primary ended with a healthy disk: term $term, now $(st "s['term']")"
else echo "no failure in term $term"; fi
exit $FAILED
