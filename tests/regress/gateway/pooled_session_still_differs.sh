#!/bin/bash
# Bug: W34
# State: mended
. "$(dirname "$0")/../lib.sh"
# A pooled session "gets the answers that its own backend would give". These are the answers that docs/limits.md listed as different. Each
# conversation is held with the primary itself, and then through the pool while other sessions use it between the steps.
up --own-backends 0 --pool-size 1 --query-nodes 0
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
q "$DIRECT" -c "CREATE SCHEMA whole CREATE TABLE account (balance numeric(12, 0)); CREATE SCHEMA cents CREATE TABLE account (balance numeric(12, 2));
  SET search_path = whole; CREATE FUNCTION public.amount() RETURNS text LANGUAGE plpgsql AS 'DECLARE it account.balance%TYPE := 19.49; BEGIN RETURN it; END'" || exit 2
OLTP=$OLTP DIRECT=$DIRECT timeout 150 "$PY" - <<'PY'
import os, sys, psycopg
LISTED = "SELECT count(*) FROM pg_stat_activity WHERE pid = :id"
CASES = {  # A step in a list is another connection's. The last answer is compared. :id is what the session's driver was told.
 "a prepared constant, after a setting has changed": ["PREPARE p AS SELECT date '01/02/2020'::text", "SET DateStyle = 'ISO, DMY'", "EXECUTE p"],
 "a prepared moment": ["PREPARE p AS SELECT timestamptz 'now' = now()", "EXECUTE p"],
 "a variable's type, after the search path has changed": ["SET search_path = whole", "SELECT public.amount()", "SET search_path = cents", "SELECT public.amount()"],
 "a library that another has loaded": ["SELECT current_setting('plpgsql.variable_conflict', true)"],
 "an idle session in pg_stat_activity": ["SELECT 1", [LISTED]],
 "its own row, by its driver's id": [LISTED],
 "pg_backend_pid(), against its driver's id": ["SELECT pg_backend_pid() = :id"],
 "the sender of a notification": [["LISTEN news"], "NOTIFY news", ["SELECT 1"]],
}
def run(url, steps):
    connect = lambda: psycopg.connect(url, autocommit=True, prepare_threshold=None)
    session, watcher, *others = [connect() for _ in range(8)]; id = session.info.backend_pid; heard = []
    watcher.add_notify_handler(lambda it: heard.append(it.pid == id))
    for step in steps:
        for sql in "BEGIN; DO 'BEGIN END'", "COMMIT":
            for c in others: c.execute(sql)
        who, sql = (watcher, step[0]) if type(step) is list else (session, step)
        cursor = who.execute(sql.replace(':id', str(id))); answer = cursor.description and cursor.fetchone()[0]
    for c in session, watcher, *others: c.close()
    return heard or answer
wrong = 0
for name, steps in CASES.items():
    own, pooled = run(os.environ['DIRECT'], steps), run(os.environ['OLTP'], steps)
    print(f"{name}: own backend {own}, pooled {pooled}"); wrong += own != pooled
sys.exit(3 if wrong else 0)
PY
case $? in 0) ;; 3) bad "a pooled session got other answers";; *) exit 2;; esac
exit $FAILED
