#!/bin/bash
# Bug: W169
# State: mended
# A role that is newer than the position is no longer refused, and gets wrong answers about names and itself (P34).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up --postgres "${TIDEMARK_POSTGRES:-15}"
q "$OLTP" -c "CREATE TABLE t (cats text); CREATE SCHEMA app; CREATE TABLE app.t AS SELECT 'dogs' AS dogs;
    CREATE ROLE readers; GRANT USAGE ON SCHEMA app TO readers; GRANT SELECT ON t, app.t TO readers; CREATE ROLE older LOGIN PASSWORD 'p' IN ROLE readers;
    CREATE FUNCTION me() RETURNS name LANGUAGE sql STABLE AS 'SELECT current_user'" || exit 2
PAST="SET tidemark.read_at = '$(q "$OLAP" -c "SELECT tidemark_position()")';"
role; q "$OLTP" -c "GRANT readers TO u" || exit 2
check() { local wanted got
    [ "$(answer "postgresql://older:p@${OLTP#*@}" "$1")" = "$(answer "postgresql://older:p@${OLAP#*@}" "$PAST $1")" ] || exit 2
    wanted=$(answer "$U_OLTP" "$1"); got=$(answer "$U_OLAP" "$PAST $1")
    [[ $got == "$wanted" || $got == *0A000 || $got == *28000 ]] || bad "$1 gives $(shown "$got")and not $(shown "$wanted")"; }
check "SET search_path = app, public; SELECT attname FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0;"
check "SET search_path = app, public; SELECT relnamespace::regnamespace FROM pg_class WHERE relname = 't' AND pg_table_is_visible(oid);"
check "SET search_path = app, public; SELECT nspname FROM pg_namespace WHERE nspname = current_schema();"
check "SELECT current_setting('session_authorization') FROM pg_am LIMIT 1;"
check "SELECT me(), to_tsvector('cats');"
check "SELECT count(*) FROM pg_namespace WHERE nspname = 'public' AND has_schema_privilege(current_user, oid, 'USAGE');"
check "SELECT to_tsvector(dogs) FROM app.t;"
exit $FAILED
