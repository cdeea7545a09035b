#!/bin/bash
# Bug: W189
# State: mended
# A primary never answers a stale read (P21, W164). A prepared transaction replaces a function and leaves files. PostgreSQL tells other sessions of new
# definitions only once it has removed those, and requests no longer wait for that. So the primary calls the old function after an analyst has called the new one.
# The backend is paused for 4 s once it has emptied the first file, which stands for a slow disk. Control: END=COMMIT, the same transaction without PREPARE.
. "$(dirname "$0")/../lib.sh"
up --set max_prepared_transactions=2
try_in() { q "$OLTP" -c "CREATE DATABASE $1" || exit 2; "$PY" - "${OLTP%/*}/$1" "${OLAP%/*}/$1" "${END:-PREPARED}" <<'PYTHON'
import os, signal, sys, threading, psycopg
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
oltp, olap, is_prepared = sys.argv[1], sys.argv[2], sys.argv[3] == "PREPARED"
job, reader, other, analyst = (psycopg.connect(url, autocommit=True, prepare_threshold=None) for url in [oltp, oltp, oltp, olap])
ask = lambda it: it.execute("SELECT rate()").fetchone()[0]
each = lambda command: job.execute(f"DO $$ BEGIN FOR i IN 1..800 LOOP EXECUTE format('{command}', i); END LOOP; END $$")
RATE = "CREATE OR REPLACE FUNCTION rate() RETURNS int LANGUAGE sql STABLE RETURN %d"
job.execute(f"{RATE % 1}; CREATE TABLE ticks (n int)"); each("CREATE SEQUENCE s%s")
ends = job.execute("SELECT pg_relation_filepath('s1'), pg_relation_filepath('s800')").fetchone()
job.execute("BEGIN"); job.execute(RATE % 2); each("ALTER SEQUENCE s%s RESTART")
if is_prepared: job.execute("PREPARE TRANSACTION 'p'")
# A temporary table keeps a session on its backend.
for it in job, reader: it.execute("CREATE TEMP TABLE own ()")
pid = job.execute("SELECT pg_backend_pid()").fetchone()[0]
emptied = lambda: sum(not os.path.exists(path) or os.path.getsize(path) == 0 for path in (f"/proc/{pid}/cwd/{it}" for it in ends))
assert (ask(reader), ask(analyst), emptied()) == (1, 1, 0)
job.pgconn.send_query(b"COMMIT PREPARED 'p'" if is_prepared else b"COMMIT")
while not emptied(): pass
os.kill(pid, signal.SIGSTOP); threading.Timer(4, os.kill, [pid, signal.SIGCONT]).start()
if emptied() > 1: os.kill(pid, signal.SIGCONT); job.pgconn.get_result(); os._exit(11)
other.execute("INSERT INTO ticks VALUES (1)")
answers = ask(analyst), ask(reader)
print("the analyst gets %d, and then the primary gives %d" % answers)
sys.exit(10 if answers == (2, 1) else 0)
PYTHON
}
# A pause that comes after the last file tests nothing. Nobody has been asked by then.
for n in {1..10}; do try_in "try_$n"; ended=$?; [ $ended = 11 ] || break; done
case $ended in 0) ;; 10) bad "the primary calls the old function after an analyst has called the new one" ;; *) exit 2 ;; esac
exit $FAILED
