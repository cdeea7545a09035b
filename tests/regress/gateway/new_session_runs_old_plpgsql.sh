#!/bin/bash
# Bug: W11
# State: mended
. "$(dirname "$0")/../lib.sh"
# "A pooled session ... gets the answers that its own backend would give." In PostgreSQL a new connection compiles
# PL/pgSQL afresh, which is why applications reconnect after a migration. A new pooled session is handed what sessions
# compiled before it existed: it stores 20.00 for 19.49 + 1, writes to the wrong table, fails in a trigger, and has an old 'now'.
up --own-backends 0 --pool-size 1 --query-nodes 0
DIRECT=$(st "[x['url'] for x in n.values() if x['state']=='leading'][0]")
OLTP=$OLTP DIRECT=$DIRECT timeout 100 "$PY" - <<'PY'
import os, sys, time, psycopg
CASES = {  # set-up, what an older session runs, the migration, what a new session runs
 '%TYPE after ALTER COLUMN TYPE': ("""CREATE TABLE acct (bal numeric(12,0)); INSERT INTO acct VALUES (0);
    CREATE FUNCTION deposit(x numeric) RETURNS void LANGUAGE plpgsql AS
    $$DECLARE b acct.bal%TYPE; BEGIN SELECT bal INTO b FROM acct; UPDATE acct SET bal = b + x; END$$""",
    "SELECT deposit(1)", "ALTER TABLE acct ALTER bal TYPE numeric(12,2); UPDATE acct SET bal = 19.49",
    ["SELECT deposit(1)", "SELECT bal::text FROM acct"]),
 'a trigger after int becomes bigint': ("""CREATE TABLE doc (id int); CREATE TABLE audit (id bigint);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NEW; END$$;
    CREATE TRIGGER note AFTER INSERT ON doc FOR EACH ROW EXECUTE FUNCTION note()""",
    "INSERT INTO doc VALUES (1)", "ALTER TABLE doc ALTER id TYPE bigint", ["INSERT INTO doc VALUES (2) RETURNING id"]),
 'a new table earlier in the path': ("""CREATE TABLE shared.event (n int);
    CREATE FUNCTION log() RETURNS void LANGUAGE plpgsql AS $$BEGIN INSERT INTO event VALUES (1); END$$""",
    "SELECT log()", "CREATE TABLE app.event (n int)", ["SELECT log()", "SELECT count(*) FROM app.event"]),
 "'now' in a function": ("""CREATE FUNCTION stamp() RETURNS timestamptz LANGUAGE plpgsql AS $$BEGIN RETURN 'now'::timestamptz; END$$""",
    "SELECT stamp()", "SELECT pg_sleep(2)", ["SELECT stamp() > now() - interval '1.5 s'"]),
}
def run(url, setup, before, migration, after):
    connect = lambda: psycopg.connect(url, autocommit=True, prepare_threshold=None, options='-c search_path=app,shared')
    with connect() as c: c.execute("DROP SCHEMA IF EXISTS app, shared CASCADE; CREATE SCHEMA app; CREATE SCHEMA shared;" + setup)
    others = [connect() for _ in range(2)]     # The rest of the application, which stays connected.
    with connect() as old:
        for c in [old] + others + [old]: c.execute(before)
    with psycopg.connect(os.environ['DIRECT'], autocommit=True, options='-c search_path=app,shared') as c: c.execute(migration)
    with connect() as new:
        others[0].execute("BEGIN")             # Somebody is in a transaction, in the backend that the new login brought.
        try: answer = [new.execute(s).fetchall() for s in after][-1]
        except psycopg.Error as e: answer = str(e).splitlines()[0]
    for c in others: c.close()
    return answer
wrong = 0
for name, case in CASES.items():
    own, pooled = (run(os.environ[k], *case) for k in ('DIRECT', 'OLTP'))
    print(f"{name}: own backend {own}, pooled {pooled}")
    wrong += own != pooled
sys.exit(3 if wrong else 0)
PY
case $? in 0) ;; 3) bad "a new session got answers from what older sessions had compiled";; *) exit 2;; esac
exit $FAILED
