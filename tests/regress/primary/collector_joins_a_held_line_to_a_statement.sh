#!/bin/bash
# Bug: B259
# State: mended
# CI: no
# A session's line in the server's log only waits (docs/limits.md). With logging_collector, the supervisor writes a held line while its backend writes
# the pieces of a long line of log_statement. The collector joins pieces by their process, so the one lands inside the other, and a CSV log cannot be loaded.
# Control: HELD=false, where the update logs no line.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0 --primaries 1 --set logging_collector=on --set log_destination=csvlog --set log_statement=mod
q "$OLTP" -c "CREATE TABLE t AS SELECT 0 AS n; CREATE TABLE big (words text);
    CREATE FUNCTION audit(is_on bool) RETURNS void LANGUAGE plpgsql AS 'BEGIN IF is_on THEN RAISE LOG ''audited''; END IF; END'" || exit 2
"$PY" - "$OLTP" "${HELD:-true}" <<'PYTHON' || exit 2
import sys, threading, psycopg
is_done = False
def other():
    with psycopg.connect(sys.argv[1], autocommit=True) as it:
        it.execute("SET log_statement = none")
        while not is_done: it.execute("UPDATE t SET n = n + 1")
writers = [threading.Thread(target=other) for _ in range(2)]
for it in writers: it.start()
with psycopg.connect(sys.argv[1], autocommit=True, prepare_threshold=None) as it:
    for _ in range(300):
        with it.pipeline():
            it.execute(f"SELECT audit({sys.argv[2]}) FROM t")
            for _ in range(4): it.execute(f"INSERT INTO big SELECT '{'x' * 50000}' WHERE false")
is_done = True
PYTHON
q "$OLTP" -c "INSERT INTO big VALUES ('the end')" || exit 2
for _ in $(seq 100); do grep -rqs --include='*.csv' 'the end' "$DIR/c" && break; sleep 0.1; done
logged() { find "$DIR/c" -name '*.csv' -print0 | sort -z | xargs -0 cat; }
logged | grep -q 'the end' || exit 2
torn=$(logged | grep -cE 'x[0-9]{4}-[0-9]{2}-[0-9]{2} ')
[ "$torn" = 0 ] || bad "$torn statements have another line in their midst: $(logged | grep -m 1 -oE 'x{10}[0-9]{4}-.{150}')"
exit $FAILED
