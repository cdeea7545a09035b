#!/bin/bash
# Bug: L83
# State: mended
# L83. A change to one of PostgreSQL's own functions or views must be named. What changes no answer must not be refused:
# grants, a cost, a catalog that was rewritten, or the view that the notes of 15.7 have one replace. FROM and TO are the versions of PostgreSQL.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock "${FROM:-15}"; up --query-nodes 0 --postgres "${TO:-15}"
q "$SOURCE/postgres" -c "CREATE ROLE reader LOGIN IN ROLE pg_read_all_data" -c "CREATE DATABASE sound" -c "CREATE DATABASE changed" || exit 2
q "$SOURCE/sound" <<'SQL' || exit 2
SELECT format('GRANT EXECUTE ON FUNCTION %s TO pg_monitor', oid::regprocedure) FROM pg_proc WHERE prolang = 14 OR proname ~ '^(text|to_|int4|pg_ls)' \gexec
REVOKE ALL ON pg_stat_activity FROM PUBLIC;
ALTER FUNCTION textlike LEAKPROOF COST 5;
SELECT format('CREATE OR REPLACE VIEW pg_catalog.pg_stats_ext WITH (security_barrier) AS %s', pg_get_viewdef('pg_stats_ext')) \gexec
VACUUM FULL FREEZE;
SQL
q "$SOURCE/changed" <<'SQL' || exit 2
CREATE OR REPLACE FUNCTION pg_catalog.initcap(text) RETURNS text IMMUTABLE STRICT RETURN upper($1);
ALTER FUNCTION pg_catalog.to_date SET TimeZone = 'Asia/Tokyo'; GRANT ALL ON FUNCTION pg_catalog.to_date TO reader;
CREATE OR REPLACE VIEW pg_catalog.pg_timezone_names AS SELECT * FROM pg_timezone_names() WHERE name LIKE 'Europe%';
DROP VIEW information_schema.enabled_roles CASCADE; CREATE VIEW information_schema.enabled_roles AS SELECT 1 AS role_name;
VACUUM FULL FREEZE;
SQL
tm import "${SOURCE/postgres@/reader@}/changed" >"$DIR/told" 2>&1; tail -n 1 "$DIR/told"
for name in initcap to_date pg_timezone_names enabled_roles; do grep 'no dump has' "$DIR/told" | grep -qw $name || bad "$name is not named"; done
tm import "$SOURCE/sound" >"$DIR/told" 2>&1 || bad "it is refused: $(tail -n 1 "$DIR/told")"
exit "$FAILED"
