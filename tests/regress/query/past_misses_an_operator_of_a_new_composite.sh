#!/bin/bash
# Bug: S43
# State: mended
# What today's definitions hide stays hidden in the past (S34, S40). If a body has no untyped literal, an operator with an operand of a new type is taken
# for no rival. But a ROW() fits every composite type, with no cast. Control: the same operator on a type that the position has.
. "$(dirname "$0")/../lib.sh"
up; role
# Today's answer is taken from the primary alone, since the engine misses such an operator today too (whole_row_misses_a_users_overload.sh).
masks() { local position past
    q "$OLTP" -c "CREATE TABLE t$1 AS SELECT 'SECRET'::varchar AS w; $2
        CREATE FUNCTION show$1(varchar) RETURNS text LANGUAGE sql SET search_path = public AS 'SELECT \$1 || ROW(1)';
        CREATE VIEW v$1 AS SELECT show$1(w) FROM t$1; GRANT SELECT ON v$1 TO u" && position=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()") || exit 2
    q "$OLTP" -c "$3 CREATE FUNCTION hide(varchar, mark) RETURNS text LANGUAGE sql RETURN 'hidden';
        CREATE OPERATOR || (LEFTARG = varchar, RIGHTARG = mark, FUNCTION = hide)" && [ "$(q "$U_OLTP" -c "TABLE v$1")" = hidden ] || exit 2
    past=$(q "$U_OLAP" -c "SET tidemark.read_at = '$position'" -c "TABLE v$1" 2>&1)
    if [[ $past == *SECRET* ]]; then bad "$1: today [hidden], in the past [$past]"; else echo "$1: ${past##*$'\n'}"; fi; }
TYPE="CREATE TYPE mark AS (n int);"
masks old "$TYPE" ""
q "$OLTP" -c "SET client_min_messages = error; DROP TYPE mark CASCADE" || exit 2
masks new "" "$TYPE"
exit $FAILED
