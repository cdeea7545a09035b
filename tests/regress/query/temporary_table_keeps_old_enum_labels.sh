#!/bin/bash
# Bug: W149
# State: mended
# Promised: analysts get PostgreSQL's answer or a clear error (P34).
# A temporary table follows a renamed label only in a plain column. Its default takes the value that now has the old name, and a whole row keeps the old name.
# At a position before a label was added, a row that has it is neither less nor greater than the others. The control is the plain column.
. "$(dirname "$0")/../lib.sh"
up
ask() { q "$OLTP" -c "SET client_min_messages = error; DROP TABLE IF EXISTS job; DROP TYPE IF EXISTS state;
        CREATE TYPE state AS ENUM ('open', 'started'); CREATE TABLE job AS SELECT 1 AS id, 'open'::state" || exit 2
    q "$1" -v "earlier=$(if [ "$1" = "$OLAP" ]; then q "$OLTP" -c "SELECT pg_current_wal_lsn()"; else echo latest; fi)" <<<"$2
        \\! psql -Xq '$OLTP' -c \"$3\"
        $4"; }
compare() { local right ours
    right=$(ask "$OLTP" "${@:2}") || exit 2
    ours=$(ask "$OLAP" "${@:2}") || return
    [ "$ours" = "$right" ] || bad "$1: PostgreSQL gives $right, and the analytic endpoint $ours"; }
RENAME="ALTER TYPE state RENAME VALUE 'open' TO 'draft'; ALTER TYPE state RENAME VALUE 'started' TO 'open'"
compare control "CREATE TEMP TABLE mine AS TABLE job;" "$RENAME" "TABLE mine" && [ $FAILED = 0 ] || exit 2
compare "a default" "CREATE TEMP TABLE mine (id int, state state DEFAULT 'open');" "$RENAME" "INSERT INTO mine (id) VALUES (1); TABLE mine"
compare "a whole row" "CREATE TEMP TABLE mine AS SELECT job FROM job;" "$RENAME" "SELECT (job).state FROM mine"
compare "a newer label in the past" "" "ALTER TYPE state ADD VALUE 'new' BEFORE 'open'" \
    "CREATE TEMP TABLE mine AS SELECT 'new'::state; SET tidemark.read_at = :'earlier'; SELECT count(*) FROM mine WHERE state < 'open' OR state > 'open'"
exit $FAILED
