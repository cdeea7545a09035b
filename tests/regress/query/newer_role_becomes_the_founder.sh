#!/bin/bash
# Bug: S35
# State: mended
# In the past, a role that is newer than the position runs an ordinary role's function as a superuser (P61).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up --postgres "${TIDEMARK_POSTGRES:-15}"
q "$OLTP" -c "CREATE TABLE secret AS SELECT 'private' AS w; CREATE ROLE older LOGIN PASSWORD 'p'; GRANT CREATE ON SCHEMA public TO older" || exit 2
q "postgresql://older:p@${OLTP#*@}" -c "SET check_function_bodies = off; CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql STABLE
    SET session_authorization = postgres AS 'BEGIN RETURN (SELECT w FROM secret); END'" || exit 2
PAST="SET tidemark.read_at = '$(q "$OLAP" -c "SELECT tidemark_position()")';"
role
[ "$(answer "$U_OLTP" "SELECT f();")" = "ERROR:  42501" ] || exit 2
[ "$(answer "$U_OLAP" "SELECT f();")" = "ERROR:  42501" ] || exit 2
[ "$(answer "postgresql://older:p@${OLAP#*@}" "$PAST SELECT f();")" = "ERROR:  42501" ] || exit 2
got=$(answer "$U_OLAP" "$PAST SELECT f();")
[[ $got == ERROR* ]] || bad "a role with no grants has read: $got"
exit $FAILED
