#!/bin/bash
# Bug: B167
# State: mended
# CI: no
# P61: privileges are PostgreSQL's, as they are now. docs/sql.md: `available` is the newest position that the node has.
# A migration copies a column to a new one of another type, drops the old, and gives the new one its name. While the node takes that in, a statement at
# `available` goes back to before it, and a role that has had SELECT on the table throughout gets 42501, "permission denied". It has named no past position.
# An answer or 57P03 would be right. The control makes the same update and drops nothing.
# Cases: CHANGE=column, CHANGE=table
# The second builds the table anew, grants it and swaps it in, as dbt does.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" -c "CREATE TABLE t AS SELECT id, 1 AS v FROM generate_series(1, 1000000) id; GRANT SELECT ON t TO u" && tm checkpoint >/dev/null 2>&1 || exit 2
"$PY" - "$OLTP" "$U_OLAP" "${CHANGE:-column}" <<'PYTHON'
import collections, psycopg, sys, threading, time
owner = psycopg.connect(sys.argv[1], autocommit=True)
def during(change):
    seen, thread = collections.Counter(), threading.Thread(target=lambda: (owner.execute(change), time.sleep(3)))
    thread.start()
    while thread.is_alive():
        try: seen[analyst.execute("SELECT sum(v)::int FROM t WHERE id <= 10", prepare=False).fetchone()[0]] += 1
        except psycopg.Error as error: seen[error.sqlstate] += 1
    print(change, dict(seen))
    return set(seen) - {10, "57P03"}
analyst = psycopg.connect(sys.argv[2], autocommit=True, options="-c tidemark.read_at=available")
if during("ALTER TABLE t ADD x bigint; UPDATE t SET x = v"): sys.exit(2)
change = {"column": "ALTER TABLE t ADD w bigint; UPDATE t SET w = v; ALTER TABLE t DROP v; ALTER TABLE t RENAME w TO v",
          "table": "CREATE TABLE new AS TABLE t; GRANT SELECT ON new TO u; DROP TABLE t; ALTER TABLE new RENAME TO t"}[sys.argv[3]]
sys.exit(any(during(change) for _ in range(3)))
PYTHON
case $? in 0) ;; 1) bad "a role with SELECT on the table was denied it" ;; *) exit 2 ;; esac
exit $FAILED
