#!/bin/bash
# Bug: B212
# State: open
# B212. A role that is newer than a position cannot use the row store there. It must get today's rights and no more.
# A role that has got a schema since must not read another schema's table in its place.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
q "$OLTP" -c "CREATE TABLE t AS SELECT 'cats' AS w; CREATE TABLE secret AS TABLE t; CREATE TABLE once AS TABLE t; GRANT SELECT ON once TO PUBLIC;
    CREATE TABLE guarded AS TABLE t; ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE VIEW shown AS TABLE secret; CREATE VIEW invoked WITH (security_invoker) AS TABLE secret;
    CREATE ROLE older LOGIN PASSWORD 'p'; CREATE SCHEMA s; CREATE TABLE s.t AS SELECT 'dogs' AS w; GRANT SELECT ON t, s.t TO older" || exit 2
PAST="SET tidemark.read_at = '$(q "$OLAP" -c "SELECT tidemark_position()")';"
role; q "$OLTP" -c "GRANT SELECT ON t, guarded, shown, invoked TO u; REVOKE SELECT ON once FROM PUBLIC; GRANT USAGE ON SCHEMA s TO older" || exit 2
gives() { local got; got=$(answer "${3:-$U_OLAP}" "$PAST $2;" | tail -n 1); [[ $got =~ $1$ ]] || bad "$2: expected $1, got $got"; }
gives "^u.u.1" "SELECT current_user, session_user, count(*) FROM pg_class WHERE relname = 'secret'"
for table in t shown; do gives "'cat':1" "SELECT to_tsvector(w) FROM $table"; done
for table in secret once guarded invoked "pg_authid a (o, w)"; do gives "(42501|0A000)" "SELECT to_tsvector('a') UNION ALL SELECT to_tsvector(w) FROM $table"; done
gives "(42501|0A000)" "SELECT to_tsvector('a'), table_to_xml('secret', true, true, '')"
gives "(42501|0A000)" "SELECT current_setting('data_directory') FROM pg_am"
gives "('dog':1|0A000)" "SET search_path = s, public; SELECT to_tsvector(w) FROM t" "postgresql://older:p@${OLAP#*@}"
exit $FAILED
