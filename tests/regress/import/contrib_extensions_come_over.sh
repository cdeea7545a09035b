#!/bin/bash
# Bug: L83
# State: mended
# Cases: TO=15, TO=18, TO=18 AS_ROLE=reader
# L83's check must refuse no extension that is as its scripts made it: the newest version, the oldest, or the oldest after its updates.
# What a user has added to one, or changed in one, must be named, also if the copy has another version.
# FROM and TO are the versions of PostgreSQL. STEPS="0 1 2 ..." takes each extension's later versions too. `reader` may only read.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock "${FROM:-15}"; up --query-nodes 0 --postgres "${TO:-15}"
# PostgreSQL's own, and rum. Whatever else the machine has is left alone.
WANTED="amcheck autoinc bloom btree_gin btree_gist citext cube dblink dict_int dict_xsyn earthdistance file_fdw fuzzystrmatch hstore insert_username intagg
    intarray isn lo ltree moddatetime old_snapshot pageinspect pg_buffercache pg_freespacemap pg_prewarm pg_stat_statements pg_surgery pg_trgm pg_visibility
    pgcrypto pgrowlocks pgstattuple postgres_fdw refint rum seg sslinfo tablefunc tcn tsm_system_rows tsm_system_time unaccent uuid-ossp xml2"
OFFERED=$(q "$OLTP" -c "SELECT array_agg(name) FROM pg_available_extensions WHERE name = ANY (regexp_split_to_array('$WANTED', '\s+'))") || exit 2
# install DATABASE STEP: each extension in its version of that number.
install() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" <<SQL || exit 2
SET client_min_messages = error;
SELECT format('CREATE EXTENSION IF NOT EXISTS %I VERSION %L CASCADE', name, versions[least($2 + 1, cardinality(versions))]) FROM (
    SELECT name, array_agg(version ORDER BY string_to_array(version, '.')::int[]) AS versions, bool_or(requires IS NOT NULL) AS needs_another
    FROM pg_available_extension_versions WHERE name = ANY ('$OFFERED') GROUP BY name) offered ORDER BY needs_another \gexec
SQL
    [ "$(q "$SOURCE/$1" -c "SELECT count(*) FROM pg_extension")" -gt 30 ] || exit 2; }
q "$SOURCE/postgres" -c "CREATE ROLE reader LOGIN IN ROLE pg_read_all_data" || exit 2; READ=${SOURCE/postgres@/${AS_ROLE:-postgres}@}
comes() { tm import "$READ/$1" >"$DIR/told" 2>&1 || bad "$1 is refused: $(tail -n 3 "$DIR/told")"; }
for step in ${STEPS:-0}; do install "old$step" "$step"; comes "old$step"; done
install newest 99; q "$SOURCE/newest" -c "GRANT ALL ON FUNCTION similarity TO PUBLIC; CREATE TABLE json (n int);
    CREATE COLLATION pg_catalog.\"de-XY-x-icu\" (provider = icu, locale = 'de-XY')" || exit 2
comes newest
install updated 0; q "$SOURCE/updated" <<<"SET client_min_messages = error; SELECT format('ALTER EXTENSION %I UPDATE', extname) FROM pg_extension \gexec" || exit 2; comes updated

q "$SOURCE/postgres" -c "CREATE DATABASE added" && q "$SOURCE/added" <<'SQL' || exit 2
CREATE EXTENSION pg_trgm VERSION '1.3'; CREATE EXTENSION lo; CREATE EXTENSION pg_buffercache;
CREATE SEQUENCE invoices; CREATE VIEW report AS SELECT 1 AS n; CREATE FUNCTION rate() RETURNS int RETURN 7; CREATE TYPE mood AS ENUM ('sad');
CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int); CREATE COLLATION pg_catalog.own FROM "C";
ALTER EXTENSION pg_trgm ADD SEQUENCE invoices; ALTER EXTENSION pg_trgm ADD VIEW report; ALTER EXTENSION pg_trgm ADD FUNCTION rate;
ALTER EXTENSION pg_trgm ADD TYPE mood; ALTER EXTENSION pg_trgm ADD AGGREGATE total(int);
ALTER FUNCTION similarity_op SET pg_trgm.similarity_threshold = 0.9; ALTER DOMAIN lo ADD CONSTRAINT positive CHECK (VALUE > 0);
CREATE FUNCTION plus(int, int) RETURNS int LANGUAGE internal AS 'int4pl'; ALTER EXTENSION pg_trgm ADD FUNCTION plus;
CREATE EXTENSION dblink; CREATE ROLE lesser; ALTER FUNCTION dblink_connect_u(text) OWNER TO lesser;
CREATE RULE quiet AS ON DELETE TO pg_buffercache DO INSTEAD NOTHING; CREATE OR REPLACE FUNCTION lo_oid(lo) RETURNS oid RETURN 0;
SQL
names="invoices report rate mood total own similarity_op positive plus dblink_connect_u quiet lo_oid"
tm import "$READ/added" >"$DIR/told" 2>&1; tail -n 1 "$DIR/told"
for name in $names; do grep 'no dump has' "$DIR/told" | grep -qw "$name" || bad "$name is not named"; done
exit "$FAILED"
