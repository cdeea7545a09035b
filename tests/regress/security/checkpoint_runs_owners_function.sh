#!/bin/bash
# Bug: S1
# State: mended
. "$(dirname "$0")/../lib.sh"; up; role
# "Logins and privileges are PostgreSQL's". `checkpoint --compact` logs in to the database postgres as the superuser, and calls
# pg_current_xact_id() with no schema and no search_path of its own. That database's owner, who is no superuser, sets its search
# path and defines a function of that name. PostgreSQL's own programs (vacuumdb, pg_dump) clear the path for this reason.
q "$OLTP" -c "ALTER DATABASE postgres OWNER TO u" || exit 2
q "$U_OLTP" <<'SQL' || exit 2
CREATE TABLE t AS SELECT 1 AS n;
CREATE FUNCTION public.pg_current_xact_id() RETURNS void LANGUAGE sql AS 'ALTER ROLE u SUPERUSER';
ALTER DATABASE postgres SET search_path = public, pg_catalog;
SQL
is_super() { q "$OLTP" -c "SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = 'u'"; }
vacuumdb -q --maintenance-db "$OLTP" --all --analyze && [ "$(is_super)" = f ] || exit 2
timeout 100 "$BIN" checkpoint --compact --dir "$DIR/c" >/dev/null 2>&1
[ "$(is_super)" = f ] || bad "after checkpoint --compact, u is a superuser"
exit $FAILED
