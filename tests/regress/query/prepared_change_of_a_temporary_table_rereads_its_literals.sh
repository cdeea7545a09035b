#!/bin/bash
# Bug: W134
# State: mended
# PostgreSQL reads a prepared statement's literals once. A prepared DELETE of a temporary table reads them at each run,
# so it takes other rows after a change of the time zone, or once a label has passed to another value. The control changes nothing.
. "$(dirname "$0")/../lib.sh"
up
"$PY" - "$OLTP" "$OLAP" <<'PYTHON'
import sys, psycopg
primary = psycopg.connect(sys.argv[1], autocommit=True)
def ask(url, condition, own, other):
    primary.execute("DROP TYPE IF EXISTS state CASCADE; CREATE TYPE state AS ENUM ('open', 'started')")
    with psycopg.connect(url, autocommit=True) as session:
        session.execute("SET timezone = 'UTC'; CREATE TEMP TABLE mine (id int, state state, at timestamptz)")
        session.execute("INSERT INTO mine VALUES (1, 'open', '2020-01-01 12:00Z'), (2, 'started', '2020-01-01 03:00Z')")
        delete = f"DELETE FROM mine WHERE {condition} AND %s"
        session.execute(delete, [False], prepare=True)
        session.execute(own)
        primary.execute(other)
        try:
            session.execute(delete, [True], prepare=True)
            return session.execute("SELECT id FROM mine").fetchall()
        except psycopg.errors.FeatureNotSupported:
            return None
        finally:
            session.execute("DROP TABLE mine")
SWAP = "ALTER TYPE state RENAME VALUE 'open' TO 'draft'; ALTER TYPE state RENAME VALUE 'started' TO 'open'"
assert ask(sys.argv[2], "state = 'open'", "", "") == [(2,)]
failed = False
for case in [("state = 'open'", "", SWAP), ("at = '2020-01-01 12:00'", "SET timezone = 'Asia/Tokyo'", "")]:
    right, ours = (ask(url, *case) for url in sys.argv[1:])
    if ours not in (right, None):
        print(f"BAD: {case[0]}: PostgreSQL leaves {right}, and the analytic endpoint {ours}")
        failed = True
sys.exit(10 * failed)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED
