#!/bin/bash
# Bug: S30
# State: mended
# A role that may read a view and its table gets 42501 in an open REPEATABLE READ transaction, once the view is replaced
# with another constant. So it does for a table once a composite's field is renamed. No right was withdrawn, and no
# position named. The control is PostgreSQL.
. "$(dirname "$0")/../lib.sh"
up; role
ask() { q "$OLTP" -c "SET client_min_messages = error; DROP TABLE IF EXISTS t CASCADE; DROP TYPE IF EXISTS pair;
        CREATE TYPE pair AS (a int, b int); CREATE TABLE t AS SELECT 1 AS id, ROW(1, 2)::pair AS p;
        CREATE VIEW v AS SELECT id FROM t WHERE id < 30; GRANT SELECT ON t, v TO u" || exit 2
    q "$1" -c "BEGIN ISOLATION LEVEL REPEATABLE READ" -c "SELECT id FROM t WHERE id < 0" -c "\\! psql -Xq '$OLTP' -c '$2'" -c "$3" 2>&1; }
compare() { local right ours
    right=$(ask "$U_OLTP" "$@") || exit 2
    ours=$(ask "$U_OLAP" "$@")
    [ "$ours" = "$right" ] || bad "after $1: PostgreSQL gives $right, and the analytic endpoint $ours"; }
compare "ANALYZE t" "TABLE v"; [ $FAILED = 0 ] || exit 2
compare "CREATE OR REPLACE VIEW v AS SELECT id FROM t WHERE id < 60" "TABLE v"
compare "ALTER TYPE pair RENAME ATTRIBUTE a TO first" "TABLE t"
exit $FAILED
