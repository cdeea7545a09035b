#!/bin/bash
# Bug: W196
# State: mended
# Analysts get PostgreSQL's answer or a clear error (P34). A cast of ROW() to a composite type converts each field, and there passes over a user's cast.
# Control: the same cast of the field by itself.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" <<'SQL' || exit 2
CREATE TYPE state AS ENUM ('open');
CREATE TYPE entry AS (id int, state text);
CREATE TYPE page AS (entry entry, states text[]);
CREATE TYPE plain AS (id bigint, state state);
CREATE FUNCTION label(state) RETURNS text LANGUAGE sql RETURN 'Not yet paid';
CREATE CAST (state AS text) WITH FUNCTION label;
CREATE TABLE bill AS SELECT 1 AS id, 'open'::state AS state;
SQL
same control "SELECT state::text FROM bill"
same "in a row" "SELECT ROW(id, state)::entry FROM bill"
same "in a row's row" "SELECT ROW(ROW(id, state), NULL)::page FROM bill"
same "in a row's array" "SELECT ROW(NULL, ARRAY[state])::page FROM bill"
same "in an array's row" "SELECT ARRAY[ROW(id, state)]::entry[] FROM bill"
same control "SET tidemark.fallback = off; SELECT ROW(id, state)::plain, ROW(id, 'x')::entry FROM bill"
exit $FAILED
