#!/bin/bash
# Bug: W719
# State: open
# Needs: PostgreSQL 17
# It needs PostgreSQL 16 or 17 with contrib: SOURCE_BIN is the folder of its programs.
# Promised: `import` fails, and names it, on any member of an extension that was changed (P409).
# What happens: read by a role that cannot create the extension, a member that calls a function of another schema comes over as the extension's own.
# `import` exits 0 and says nothing, and the copy computes other distances. The control: as a superuser, the import is refused.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
for PGBIN in "${SOURCE_BIN:-}" /usr/lib/postgresql/{17,16}/bin; do [ -x "$PGBIN/initdb" ] && break; done || exit 2
eval "$(declare -f stock | grep -v 'PGBIN=')"; stock; up --postgres 18
q $SOURCE/postgres -c "CREATE ROLE mover LOGIN CREATEDB IN ROLE pg_read_all_data" -c "CREATE DATABASE miles" && q $SOURCE/miles <<'SQL' || exit 2
CREATE EXTENSION cube; CREATE EXTENSION earthdistance;
CREATE SCHEMA miles; CREATE FUNCTION miles.earth() RETURNS float8 IMMUTABLE LANGUAGE sql AS 'SELECT 3959';
SELECT regexp_replace(pg_get_functiondef('gc_to_sec'::regproc), '(public\.)?earth\(\)', 'miles.earth()', 'g') \gexec
SQL
tm import $SOURCE/miles 2>&1 | grep -q '^error.*gc_to_sec' || exit 2
tm import "${SOURCE/postgres@/mover@}/miles" >"$DIR/told" 2>&1 || { grep -E 'gc_to_sec|earthdistance' "$DIR/told" && exit 0; exit 2; }
right=$(q $SOURCE/miles -c "SELECT gc_to_sec(10000)"); got=$(q "${OLTP%/*}/miles" -c "SELECT gc_to_sec(10000)")
[ "$got" = "$right" ] || bad "the source gives $right, and the copy $got"
exit $FAILED
