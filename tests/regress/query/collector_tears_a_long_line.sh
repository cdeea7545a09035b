#!/bin/bash
# Bug: B264
# State: mended
# CI: no
# A session's line in the server's log only waits (docs/limits.md). With logging_collector, a line of over 4 kB goes in pieces. When several sessions log at once,
# a later piece can pass a held one, so records are torn and a CSV log cannot be loaded. Another sample of B259. Control: SESSIONS=1.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0 --primaries 1 --set logging_collector=on --set log_destination=csvlog --set log_rotation_size=0
q "$OLTP" -c "CREATE TABLE t (id int PRIMARY KEY, words text); INSERT INTO t VALUES (0); CREATE TABLE busy AS SELECT 0 AS n" || exit 2
"$PY" - "$OLTP" "$DIR" "${SESSIONS:-8}" <<'PYTHON'
import contextlib, csv, glob, os, sys, threading, time, psycopg
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
url, sessions, rounds = sys.argv[1], int(sys.argv[3]), 3200
# A duplicate key, whose error is logged with its statement.
FAILING = f"INSERT INTO t VALUES (0, '{'x' * 20000}')"
def fail():
    with psycopg.connect(url, autocommit=True, prepare_threshold=None) as it:
        for _ in range(rounds // sessions):
            with contextlib.suppress(psycopg.errors.UniqueViolation): it.execute(FAILING)
def write():
    with psycopg.connect(url, autocommit=True) as it:
        while any(thread.is_alive() for thread in failing): it.execute("UPDATE busy SET n = n + 1"); time.sleep(0.002)
failing = [threading.Thread(target=fail) for _ in range(sessions)]
for thread in failing: thread.start()
write()
with psycopg.connect(url, autocommit=True) as it: it.execute("DO $$BEGIN RAISE LOG 'the end'; END$$")
def lines(): return [line for name in glob.glob(f"{sys.argv[2]}/c/nodes/*/*/log/*.csv") for line in open(name)]
deadline = time.time() + 30
while not any("the end" in line for line in lines()):
    assert time.time() < deadline; time.sleep(0.2)
csv.field_size_limit(10**8)
whole = sum(len(row) == 26 and row[12] == "23505" and row[19] == FAILING for line in lines() for row in csv.reader([line]))
print(f"{'BAD: ' * (whole != rounds)}{whole} of {rounds} errors are whole in the log")
sys.exit(int(whole != rounds))
PYTHON
