#!/bin/bash
# Bug: W174
# State: mended
# docs/sql.md: `SHOW tidemark.last_position` is "the position that the previous query read at".
# After an INSERT … SELECT into a temporary table that has a key, or whose rows the row store gives, it is a later one.
# So a job that keeps it as its watermark misses the commits in between. The control's table has no key.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE booking (id serial); CREATE FUNCTION yes() RETURNS bool LANGUAGE plpgsql STABLE AS 'BEGIN RETURN true; END'" || exit 2
"$PY" - "$OLTP" "$OLAP" <<'PYTHON'
import sys, threading, psycopg
def write():
    with psycopg.connect(sys.argv[1], autocommit=True) as it:
        while True: it.execute("INSERT INTO booking DEFAULT VALUES")
threading.Thread(target=write, daemon=True).start()
def differs(key, condition):
    with psycopg.connect(sys.argv[2], autocommit=True) as it:
        one = lambda sql: it.execute(sql).fetchone()[0]
        for _ in range(20):
            it.execute(f"RESET tidemark.read_at; DISCARD TEMP; CREATE TEMP TABLE work (id int {key})")
            copied = it.execute(f"INSERT INTO work SELECT id FROM booking WHERE {condition}").rowcount
            position = one("SHOW tidemark.last_position")
            it.execute(f"SET tidemark.read_at = '{position}'")
            if (there := one("SELECT count(*) FROM booking")) != copied:
                print(f"BAD: id int {key}, WHERE {condition}: {copied} rows were read, and {position} has {there}")
                return True
if differs("", "true"): sys.exit(2)
sys.exit(10 * any([differs("PRIMARY KEY", "true"), differs("", "yes()")]))
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
