#!/bin/bash
# Bug: W191
# State: mended
# Analysts get PostgreSQL's answer or a clear error (P34). A table's whole row is a plain record to the engine, so a user's cast, function or operator
# of that table's type is passed over for the built-in one. A definer's function then shows what the overload hides. So with a ROW() and a bit(n).
# Control: the same value from a column of that type.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up; role
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE account AS SELECT 1 AS id, 'SECRET' AS password;
CREATE TABLE kept AS SELECT a FROM account a;
CREATE FUNCTION to_jsonb(account) RETURNS jsonb LANGUAGE sql RETURN jsonb_build_object('id', $1.id);
CREATE FUNCTION label(account) RETURNS text LANGUAGE sql RETURN 'account ' || $1.id;
CREATE CAST (account AS text) WITH FUNCTION label;
CREATE FUNCTION has_same_id(account, account) RETURNS bool LANGUAGE sql RETURN $1.id = $2.id;
CREATE OPERATOR = (LEFTARG = account, RIGHTARG = account, FUNCTION = has_same_id);
CREATE FUNCTION profile() RETURNS jsonb STABLE SECURITY DEFINER SET search_path = public LANGUAGE sql AS 'SELECT to_jsonb(a) FROM account a WHERE id = 1';
INSERT INTO account VALUES (2, 'one'), (2, 'other');
CREATE TYPE mark AS (n int);
CREATE FUNCTION concat(text, mark) RETURNS text LANGUAGE sql RETURN 'own';
CREATE FUNCTION to_json(varbit) RETURNS json LANGUAGE sql RETURN '"own"'::json;
CREATE TABLE flags AS SELECT B'1' AS bits;
SQL
same control "SELECT to_jsonb(a), a::text FROM kept"
same function "SELECT to_jsonb(a) FROM account a WHERE id = 1"
same cast "SELECT a::text FROM account a WHERE id = 1"
same operator "SELECT count(*) FROM account a JOIN account b ON a = b"
same "unnamed row" "SELECT concat(password, ROW(id)) FROM account WHERE id = 1"
same bits "SELECT to_json(bits) FROM flags"
OLTP=$U_OLTP OLAP=$U_OLAP same "a role with no grant" "SELECT profile()"
exit $FAILED
