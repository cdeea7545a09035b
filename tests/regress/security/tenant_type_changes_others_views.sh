#!/bin/bash
# Bug: W15
# State: mended
. "$(dirname "$0")/../lib.sh"; up; role
# "The analytic endpoint gives PostgreSQL's answer or a clear error, never another answer", and a view shows only what its owner meant.
# A role with a schema of its own names a domain "citext" and defines operators on it. They are taken for the extension's, and are
# chosen inside everybody's views, whatever the search path. Each LIKE and ~ then ignores case, and the role reads another tenant's rows.
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE doc (path text, body text); INSERT INTO doc VALUES ('u/plan', 'of u'), ('U/plan', 'SECRET of the tenant U');
CREATE VIEW docs_of_u AS SELECT body FROM doc WHERE path LIKE 'u/%'; GRANT SELECT ON docs_of_u TO u;
CREATE VIEW report AS SELECT count(*) FROM doc WHERE path ~ '^[A-Z]';
CREATE VIEW sums AS SELECT sum(length(path) + 1) FROM doc;
CREATE SCHEMA own AUTHORIZATION u;
SQL
compare() { local rows columns; rows=$(q "$2" -c "$4" | sort) columns=$(q "$3" -c "$4" 2>&1 | sort)
    [ "$rows" = "$columns" ] || bad "$1, $4: PostgreSQL gives [$(echo $rows)], the analytic endpoint [$(echo $columns)]"; }
all() { compare "$1, as u" "$U_OLTP" "$U_OLAP" "TABLE docs_of_u"
        compare "$1, as the superuser" "$OLTP" "$OLAP" "TABLE report"; compare "$1, as the superuser" "$OLTP" "$OLAP" "TABLE sums"; }
all before; [ $FAILED = 0 ] || exit 2
q "$U_OLTP" <<'SQL' || exit 2
CREATE DOMAIN own.citext AS text;
CREATE FUNCTION own.f(text, own.citext) RETURNS bool LANGUAGE sql AS 'SELECT true';
CREATE OPERATOR own.~~ (LEFTARG = text, RIGHTARG = own.citext, FUNCTION = own.f);
CREATE OPERATOR own.~ (LEFTARG = text, RIGHTARG = own.citext, FUNCTION = own.f);
ALTER DOMAIN own.citext RENAME TO first;
CREATE DOMAIN own.citext AS int;
CREATE FUNCTION own.g(int, own.citext) RETURNS int LANGUAGE sql AS 'SELECT 0';
CREATE OPERATOR own.+ (LEFTARG = int, RIGHTARG = own.citext, FUNCTION = own.g);
SQL
compare "with an operator + of u's" "$OLTP" "$OLAP" "TABLE sums"
q "$U_OLTP" -c "SET client_min_messages = error; DROP DOMAIN own.citext CASCADE; ALTER DOMAIN own.first RENAME TO citext" || exit 2
all "with operators ~~ and ~ of u's"
exit $FAILED
