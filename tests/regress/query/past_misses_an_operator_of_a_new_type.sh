#!/bin/bash
# Bug: S40
# State: mended
# What today's definitions hide stays hidden in the past (S34). An operator with an operand of a new type is taken for no rival,
# but PostgreSQL chooses it where the body has an untyped literal. Control: the same operator on a type that the position has.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/past.sh"
up; role
masks() { closes "$1" "CREATE TABLE t$1 AS SELECT 'SECRET'::varchar AS w; $2
    CREATE FUNCTION show$1(varchar) RETURNS text LANGUAGE sql SET search_path = public AS 'SELECT \$1 || ''$1''';
    CREATE VIEW v$1 AS SELECT show$1(w) FROM t$1; GRANT SELECT ON v$1 TO u" \
    "$3 CREATE FUNCTION hide(varchar, mark) RETURNS text LANGUAGE sql RETURN 'hidden';
    CREATE OPERATOR || (LEFTARG = varchar, RIGHTARG = mark, FUNCTION = hide)" "TABLE v$1"; }
TYPE="CREATE TYPE mark AS ENUM ('old', 'new');"
masks old "$TYPE" ""; [ $FAILED = 0 ] && q "$OLTP" -c "SET client_min_messages = error; DROP TYPE mark CASCADE" || [ $FAILED = 1 ] || exit 2
[ $FAILED = 0 ] || exit 1
masks new "" "$TYPE"
exit $FAILED
