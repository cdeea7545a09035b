#!/bin/bash
# Bug: B244
# State: mended
# CI: no
# PostgreSQL's protocol: the unnamed statement lasts "until the next Parse statement specifying the unnamed statement as destination", or a simple Query.
# On the analytic endpoint every Parse drops it, so it fails with 26000 once a named one was prepared. The control prepares none in between.
. "$(dirname "$0")/../lib.sh"
up
"$PY" - "$OLTP" "$OLAP" <<'PYTHON'
import sys, psycopg
def run(url, between):
    with psycopg.connect(url) as connection:
        it = connection.pgconn
        it.prepare(b"", b"SELECT 1")
        if between: it.prepare(b"other", b"SELECT 2")
        result = it.exec_prepared(b"", [])
        return result.get_value(0, 0) if result.ntuples else result.error_message
if [run(sys.argv[1], True), run(sys.argv[2], False)] != [b"1"] * 2: sys.exit(2)
if (got := run(sys.argv[2], True)) != b"1": print(f"BAD: {got}"); sys.exit(10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
