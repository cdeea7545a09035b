#!/bin/bash
# Bug: W198
# State: mended
# Analysts get PostgreSQL's answer or a clear error (P34). A call misses a user's function make_interval, and a user's type of the function's name,
# to which PostgreSQL takes it for a cast. Control: calls that can only mean the built-in function, which the engine itself answers.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE word AS SELECT 'a'::text AS plain, 'b'::varchar AS short, 2::bigint AS n;
CREATE DOMAIN md5 AS text;
CREATE SCHEMA own;
CREATE DOMAIN own.int4 AS text;
CREATE FUNCTION own.make_interval(days int) RETURNS interval LANGUAGE sql RETURN days * interval '8 hours';
SQL
LAST="SET search_path = own, public, pg_catalog"
same control "SET tidemark.fallback = off; SELECT md5(plain), pg_catalog.md5(short), upper(short), int4(n), int4('01'), make_interval(days => 1) FROM word"
same "a function" "$LAST; SELECT make_interval(days => 1)"
same "a type that hides a built-in one" "$LAST; SELECT int4('01')"
same "a type with a function's name" "SELECT md5('a')"
same "the same of a column" "SELECT md5(short) FROM word"
exit $FAILED
