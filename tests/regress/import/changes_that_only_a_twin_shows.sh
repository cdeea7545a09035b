#!/bin/bash
# Bug: L83 L90 L91
# State: mended
# Cases: TO=15 AS_ROLE=postgres, TO=18 AS_ROLE=postgres, TO=15 AS_ROLE=reader, TO=18 AS_ROLE=reader, TO=18 AS_ROLE=master
# Each change to a built-in object or an extension's must be named, whatever the versions, and a sound source must come over.
# `reader` may only read. `master` is like a managed service's: it has CREATEDB, and can make only the trusted extensions.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0 --postgres "$TO"
q "$SOURCE/postgres" -c "CREATE ROLE reader LOGIN IN ROLE pg_read_all_data; CREATE ROLE master LOGIN CREATEDB IN ROLE pg_read_all_data; CREATE ROLE app" \
    -c "CREATE DATABASE sound" || exit 2
q "$SOURCE/sound" <<'SQL' || exit 2
CREATE SCHEMA "Odd one"; CREATE EXTENSION citext VERSION '1.4'; CREATE EXTENSION hstore VERSION '1.4' SCHEMA "Odd one"; CREATE EXTENSION cube;
CREATE EXTENSION earthdistance VERSION '1.1'; CREATE EXTENSION pg_buffercache VERSION '1.2'; CREATE EXTENSION pg_trgm VERSION '1.3';
SELECT format('GRANT EXECUTE ON FUNCTION %s TO pg_monitor', oid::regprocedure) FROM pg_proc WHERE proname ~ '^(sum|pg_stat_reset|pg_ls|date_trunc)' \gexec
REVOKE ALL ON pg_stat_activity, pg_stat_bgwriter, pg_proc FROM PUBLIC; GRANT SELECT ON pg_proc TO PUBLIC; ALTER FUNCTION show_trgm OWNER TO app;
CREATE CAST (text AS int) WITH INOUT; VACUUM FULL FREEZE ANALYZE;
SQL
q "$SOURCE/postgres" -c "CREATE DATABASE changed TEMPLATE sound" && q "$SOURCE/changed" <<'SQL' || exit 2
CREATE OR REPLACE AGGREGATE pg_catalog.sum(int4) (sfunc = int4_sum, stype = int8, initcond = '0');
UPDATE pg_cast SET castcontext = 'i' WHERE castsource = 'int'::regtype AND casttarget = 'bool'::regtype;
UPDATE pg_operator SET oprcode = 'nameiclike'::regproc WHERE oid = '~~(name,text)'::regoperator;
UPDATE pg_type SET typispreferred = true WHERE oid IN ('money'::regtype, 'citext'::regtype);
CREATE OR REPLACE AGGREGATE max(citext) (sfunc = citext_smaller, stype = citext);
UPDATE pg_cast SET castcontext = 'i' WHERE castsource = 'inet'::regtype AND casttarget = 'citext'::regtype;
CREATE OR REPLACE FUNCTION earth() RETURNS float8 IMMUTABLE PARALLEL SAFE RETURN 3963.2::float8;
ALTER DOMAIN earth DROP CONSTRAINT on_surface; ALTER FUNCTION "Odd one".hstore(text, text) STRICT;
SELECT format('CREATE OR REPLACE VIEW pg_buffercache AS %s WHERE false', rtrim(pg_get_viewdef('pg_buffercache'), ';')) \gexec
DELETE FROM pg_cast WHERE castsource = 'int'::regtype AND casttarget = 'money'::regtype;
SQL
names=("sum(integer)" "(integer AS boolean)" "~~(name,text)" "type money" "type public.citext" "max(public.citext)" "(inet AS public.citext)"
    "earth()" on_surface "hstore(text,text)" "view public.pg_buffercache")
names+=("(integer AS money)")
tm import "${SOURCE/postgres@/$AS_ROLE@}/changed" >"$DIR/told" 2>&1; tail -n 1 "$DIR/told"
for name in "${names[@]}"; do grep 'no dump has' "$DIR/told" | grep -qF "$name" || bad "$name is not named"; done
tm import "${SOURCE/postgres@/$AS_ROLE@}/sound" >"$DIR/told" 2>&1 || bad "the sound source is refused"
cat "$DIR/told"
grep -q 'pg_trgm belong to app.*show_trgm' "$DIR/told" || bad "the member that gets another owner is not named"
[ "$TO" = 18 ] || ! grep 'passing database .* of the source' "$DIR/told" || bad "the source is written, though the cluster can vouch for it"
for url in "$SOURCE/postgres" "$OLTP"; do
    [ -z "$(q "$url" -c "SELECT datname FROM pg_database WHERE datname ~ 'twin'")" ] || bad "a twin is left"
done
exit "$FAILED"
