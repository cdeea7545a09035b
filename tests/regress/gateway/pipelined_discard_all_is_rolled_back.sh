#!/bin/bash
# Bug: W138
# State: mended
# Promised: a temporary table is its session's, SET ROLE ends when it would in PostgreSQL, and queries get PostgreSQL's answer.
# PostgreSQL commits DISCARD ALL at once. In a pipeline the query node makes it part of the next transaction.
# If that is rolled back, the last user's role, settings and temporary tables return, and with them that user's rows.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2086
up ${UP:-}
q "$OLTP" <<'S' || exit 2
CREATE TABLE t AS SELECT 'lasting' a;
CREATE ROLE tenant;
S
OLTP=$OLTP OLAP=$OLAP BIN=$BIN C=$DIR/c timeout 150 "$PY" - <<'P'
import os, psycopg, sys
E = os.environ
sys.excepthook = lambda *it: (sys.__excepthook__(*it), os._exit(2))
def after_reset(at, syncs):
    c = psycopg.connect(E[at], autocommit=True)
    c.execute("SET ROLE tenant; SET app.tenant = 'first'; CREATE TEMP TABLE t AS SELECT 'temporary' a")
    with c.pipeline() as pipeline:
        c.execute("DISCARD ALL")
        if syncs: pipeline.sync()
        c.execute("BEGIN")
    c.execute("ROLLBACK")
    return c.execute("SELECT current_user, current_setting('app.tenant'), a FROM t").fetchone()
want, got = after_reset("OLTP", False), after_reset("OLAP", False)
assert want == after_reset("OLAP", True) == ("postgres", "", "lasting")
print(f"expected {want}, got {got}")
sys.exit(0 if got == want else 1)
P
case $? in 0) ;; 1) bad "what DISCARD ALL had discarded came back" ;; *) exit 2 ;; esac
exit $FAILED
