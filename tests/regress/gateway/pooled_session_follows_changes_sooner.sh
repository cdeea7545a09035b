#!/bin/bash
# Bug: W34
# State: mended
. "$(dirname "$0")/../lib.sh"
# More of W34. As pooled_session_still_differs.sh: each conversation is held with the primary itself, and then through the pool
# while other sessions use it between the steps.
up --own-backends 0 --pool-size 1 --query-nodes 0
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
OLTP=$OLTP DIRECT=$DIRECT timeout 150 "$PY" - <<'PY'
import os, sys, psycopg
SCHEMA = """DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE account (balance numeric(12, 0));
  CREATE FUNCTION amount() RETURNS text LANGUAGE plpgsql AS 'DECLARE it account.balance%TYPE := 19.49; BEGIN RETURN it; END';
  CREATE FUNCTION named() RETURNS int LANGUAGE plpgsql AS 'DECLARE n int := 1; BEGIN RETURN (SELECT n FROM (SELECT 2) it (n)); END';
  CREATE FUNCTION unknown() RETURNS bool LANGUAGE sql AS 'SELECT 1 = NULL';
  CREATE FUNCTION moment() RETURNS timestamptz LANGUAGE sql AS $$SELECT timestamptz 'now'$$"""
CASES = {  # A step in a list is another connection's. The last answer is compared. :id is what the session's driver was told.
 "a variable's type, after its column's has changed": ["SELECT amount()", ["ALTER TABLE account ALTER balance TYPE numeric(12, 2)"], "SELECT amount()"],
 "a prepared comparison with NULL, after a setting has changed": ["PREPARE p AS SELECT 1 = NULL", "SET transform_null_equals = on", "EXECUTE p"],
 "a moment in a function that a prepared plan has inlined": ["PREPARE p AS SELECT moment() = now()", "EXECUTE p", "EXECUTE p"],
 "what pg_stat_activity says of an idle session": ["SELECT 1", ["SELECT query FROM pg_stat_activity WHERE pid = :id"]],
 "a function's names, after a setting of the compiler has changed": ["SET plpgsql.variable_conflict = use_variable", "SELECT named()", "SET plpgsql.variable_conflict = use_column", "SELECT named()"],
 "a comparison with NULL in a function that a prepared plan has inlined": ["PREPARE p AS SELECT unknown()", "EXECUTE p", "SET transform_null_equals = on", "EXECUTE p"],
 "when an idle session logged in": ["SELECT 1", ["SELECT backend_start IS NOT NULL FROM pg_stat_activity WHERE pid = :id"]],
}
def run(url, steps):
    connect = lambda: psycopg.connect(url, autocommit=True, prepare_threshold=None)
    with connect() as c: c.execute(SCHEMA)
    session, watcher, *others = [connect() for _ in range(8)]
    for step in steps:
        for sql in "BEGIN; SET LOCAL work_mem = 99", "COMMIT":
            for c in others: c.execute(sql)
        who, sql = (watcher, step[0]) if type(step) is list else (session, step)
        cursor = who.execute(sql.replace(':id', str(session.info.backend_pid))); answer = cursor.description and cursor.fetchone()
    for c in session, watcher, *others: c.close()
    return answer
wrong = 0
for name, steps in CASES.items():
    own, pooled = run(os.environ['DIRECT'], steps), run(os.environ['OLTP'], steps)
    print(f"{name}: own backend {own}, pooled {pooled}"); wrong += own != pooled
sys.exit(3 if wrong else 0)
PY
case $? in 0) ;; 3) bad "a pooled session got other answers";; *) exit 2;; esac
exit $FAILED
