#!/bin/bash
# Bug: B767
# State: open
# Promised (docs/limits.md): "In a handover, transactions of up to 3 s see a pause and no error", and (crates/oltp/gateway/LIMITS.md) "A transaction is waited for
# until it is 3 s old, and new ones wait meanwhile". What happens: with idle_session_timeout set, or with pg_cron or any other library that the shim does not know in
# shared_preload_libraries, a planned handover waits for nobody. Each transaction of 0.3 s that is under way is cut as in a crash, with 08007, which leaves its outcome
# unknown. A session whose state cannot move may be ended, so 57P01 between two transactions passes. That is what the control gets: the same sessions, which have a
# temporary table, with pg_stat_statements preloaded. LIBRARY=pg_cron shows the same as the default, which every installation has.
. "$(dirname "$0")/../lib.sh"
try() { tm down --now >/dev/null 2>&1; rm -rf "$DIR/c"; up --set "$1"
    "$PY" - "$OLTP" "$1" "$BIN" handover --dir "$DIR/c" <<'PYTHON'
import collections, subprocess, sys, threading, time, psycopg
url, setting, *command = sys.argv[1:]
with psycopg.connect(url, autocommit=True) as session: session.execute("CREATE TABLE booking (n int)")
seen, done = [], threading.Event()
def write():
    session = None
    while not done.is_set():
        step = "login"
        try:
            if not session: session = psycopg.connect(url, autocommit=True); session.execute("CREATE TEMP TABLE mine ()")
            step = "BEGIN"; session.execute("BEGIN")
            step = "within a transaction"; session.execute("INSERT INTO booking VALUES (1)"); time.sleep(0.3); session.execute("COMMIT")
            seen.append(("committed", None))
        except psycopg.Error as error: seen.append((step, error.sqlstate)); session = None
writers = [threading.Thread(target=write) for _ in range(8)]
for writer in writers: writer.start()
time.sleep(2); code = subprocess.run(command, capture_output=True).returncode; time.sleep(2); done.set()
for writer in writers: writer.join()
print(f"{setting}: {dict(collections.Counter(seen))}")
sys.exit(2 if code else 10 if any(step == "within a transaction" for step, _ in seen) else 0)
PYTHON
}
try shared_preload_libraries=pg_stat_statements || exit 2
for setting in idle_session_timeout=1h "shared_preload_libraries=${LIBRARY:-pg_buffercache}"; do
    try "$setting"; case $? in 0) ;; 10) bad "a planned handover has cut transactions of 0.3 s" ;; *) exit 2 ;; esac
done
exit $FAILED
