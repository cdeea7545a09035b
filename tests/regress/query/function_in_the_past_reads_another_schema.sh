#!/bin/bash
# Bug: W168
# State: mended
# In the past, a function's own search_path passes over a schema that the role may use today, and it reads another table (P34, P61).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up --postgres "${TIDEMARK_POSTGRES:-15}"
q "$OLTP" -c "CREATE TABLE t AS SELECT 'cats' AS w; CREATE SCHEMA app; CREATE TABLE app.t AS SELECT 'dogs' AS w;
    CREATE ROLE readers; GRANT USAGE ON SCHEMA app TO readers; GRANT SELECT ON t, app.t TO readers;
    CREATE ROLE member LOGIN PASSWORD 'p' IN ROLE readers; CREATE ROLE older LOGIN PASSWORD 'p'; GRANT SELECT ON t, app.t TO older;
    CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql STABLE SET search_path = app, public AS 'BEGIN RETURN (SELECT w FROM t); END'" || exit 2
PAST="SET tidemark.read_at = '$(q "$OLAP" -c "SELECT tidemark_position()")';"
q "$OLTP" -c "CREATE ROLE newer LOGIN PASSWORD 'p' IN ROLE readers; CREATE ROLE boss LOGIN SUPERUSER PASSWORD 'p'; GRANT USAGE ON SCHEMA app TO older" || exit 2
[ "$(answer "postgresql://member:p@${OLAP#*@}" "$PAST SELECT f();" | tail -n 1)" = dogs ] || exit 2
for who in newer boss older; do
    [ "$(q "postgresql://$who:p@${OLTP#*@}" -c "SELECT f()")" = dogs ] || exit 2
    got=$(answer "postgresql://$who:p@${OLAP#*@}" "$PAST SELECT f();" | tail -n 1)
    [[ $got == dogs || $got == *0A000 || $got == *28000 ]] || bad "$who got $got, and not dogs"
done
exit $FAILED
