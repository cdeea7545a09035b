#!/bin/bash
# Bug: W34
# State: mended
. "$(dirname "$0")/../lib.sh"
# More of W34. As pooled_session_still_differs.sh: each conversation is held with the primary itself, and then through the pool
# while other sessions use it between the steps. The cases after ANALYZE or temporary tables agree: PostgreSQL has then made the plan anew too.
# So does the printed constant of a statement without parameters, which keeps its session.
up --own-backends 0 --pool-size 1 --query-nodes 0
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
OLTP=$OLTP DIRECT=$DIRECT timeout 150 "$PY" - <<'PY'
import os, sys, psycopg
SCHEMA = """DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE t AS SELECT 1 AS n;
  CREATE FUNCTION which(numeric) RETURNS text LANGUAGE sql AS $$SELECT 'old'$$"""
CLOSER = ["CREATE FUNCTION which(int) RETURNS text LANGUAGE sql AS $$SELECT 'new'$$"]
OVERLOAD = ["PREPARE p AS SELECT which(n) FROM t", "EXECUTE p", CLOSER]
FOLDED = ["PREPARE p AS SELECT (1 / 3.0)::float8::text FROM t", "EXECUTE p", "SET extra_float_digits = -5"]
ELSEWHERE = ("DO $$BEGIN FOR i IN 1..300 LOOP CREATE TEMP TABLE x (a int PRIMARY KEY, b text); DROP TABLE x; END LOOP; END$$",)
CASES = {  # A step in a list is another connection's, and one in a tuple another database's. The last answer is compared.
 "the same after ANALYZE": [*OVERLOAD, ["ANALYZE t"], "EXECUTE p"],
 "a constant that a plan has printed, after a setting has changed": [*FOLDED, "EXECUTE p"],
 "that after ANALYZE": [*FOLDED, ["ANALYZE t"], "EXECUTE p"],
 "a closer function, after temporary tables in another database": [*OVERLOAD, ELSEWHERE, "EXECUTE p"],
}
def run(url, steps):
    connect = lambda: psycopg.connect(url, autocommit=True, prepare_threshold=None)
    with connect() as c: c.execute(SCHEMA)
    session, watcher, *others = [connect() for _ in range(8)]
    for step in steps:
        for sql in "BEGIN; SET LOCAL work_mem = 99", "COMMIT":
            for c in others: c.execute(sql)
        who, sql = (session, step) if type(step) is str else (watcher if type(step) is list else stranger, step[0])
        cursor = who.execute(sql); answer = cursor.description and cursor.fetchone()
    for c in session, watcher, *others: c.close()
    return answer
stranger = psycopg.connect(os.environ['DIRECT'], dbname='template1', autocommit=True)
wrong = 0
for name, steps in CASES.items():
    own, pooled = run(os.environ['DIRECT'], steps), run(os.environ['OLTP'], steps)
    print(f"{name}: own backend {own}, pooled {pooled}"); wrong += own != pooled
sys.exit(3 if wrong else 0)
PY
case $? in 0) ;; 3) bad "a pooled session got other answers";; *) exit 2;; esac
exit $FAILED
