#!/bin/bash
# Bug: B169
# State: mended
# CI: no
# Promised: the transaction endpoint is stock PostgreSQL, but for the differences that are listed.
# A savepoint inserts into an empty table and is rolled back. Another session changes that table and drops it just as the first commits.
# The COMMIT fails with an internal error. The dropper's lock on pg_attribute only holds that moment open.
# Control: the same with a table that already has a page. POSTGRES=18 tries that version.
. "$(dirname "$0")/../lib.sh"
up --postgres "${POSTGRES:-15}"
q "$OLTP" -c "CREATE TABLE booking (id int)" || exit 2
commit_beside_a_drop() {
    q "$OLTP" -c "CREATE TABLE stage AS SELECT generate_series(1, $1) AS id" || exit 2
    timeout 60 "$PY" - "$OLTP" <<'PY'
import sys, threading, psycopg
writer, dropper = (psycopg.connect(sys.argv[1], autocommit=True) for _ in range(2))
writer.execute("CREATE TABLE earlier AS SELECT 1 AS id; DROP TABLE earlier")  # Fills its caches.
writer.execute("BEGIN; SAVEPOINT a; INSERT INTO stage VALUES (1); ROLLBACK TO a; INSERT INTO booking VALUES (1)")
dropper.execute("GRANT SELECT ON stage TO PUBLIC")
dropper.execute("BEGIN; DROP TABLE stage; LOCK pg_attribute")
later = threading.Timer(2, dropper.execute, ["COMMIT"]); later.start()
try: print(writer.execute("COMMIT").statusmessage)
except psycopg.Error as error: print(error.sqlstate, error)
later.join()
PY
}
[ "$(commit_beside_a_drop 1)" = COMMIT ] || { echo "the control failed"; exit 2; }
got=$(commit_beside_a_drop 0) || exit 2; [ "$got" = COMMIT ] || bad "COMMIT gave: $got"
exit $FAILED
