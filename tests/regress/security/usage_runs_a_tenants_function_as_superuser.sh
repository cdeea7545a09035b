#!/usr/bin/env bash
# Bug: S1
# State: mended
. "$(dirname "$0")/../lib.sh"
# Promised: "Logins and privileges are PostgreSQL's". `tidemark usage` logs in to every database as the superuser, and calls
# pg_relation_size(oid) with no schema and no search_path of its own. A function of that name in public fits better than PostgreSQL's,
# which takes a regclass. So a role that may create a function in public, in any one database, is a superuser once the operator has looked.
up; role
q "$OLTP" -c "CREATE DATABASE tenant OWNER u" || exit 2
q "${U_OLTP%/*}/tenant" <<'SQL' || exit 2
CREATE FUNCTION public.pg_relation_size(oid) RETURNS bigint LANGUAGE sql
    AS 'ALTER ROLE u SUPERUSER; SELECT pg_catalog.pg_relation_size($1::regclass)';
SQL
is_super() { q "$OLTP" -c "SELECT rolsuper FROM pg_roles WHERE rolname = 'u'"; }
# The control: these visit the same database, and clear the path first.
use_servers_programs
pg_dump "${OLTP%/*}/tenant" >/dev/null && tm verify >/dev/null 2>&1 && [ "$(is_super)" = f ] || exit 2
tm usage | tail -n 3
[ "$(is_super)" = f ] || bad "after tidemark usage, u is a superuser"
exit $FAILED
