#!/bin/bash
# Bug: L83 L497
# State: mended
# An extension is in a version that has only update scripts, as after pg_upgrade, and its view was replaced. The import must not pass.
# Nor must it if a function differs only in the schema of one that it calls (L497).
# The control has the same version unchanged, and comes over after the update that the refusal asks for.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
q "$SOURCE/postgres" -c "CREATE DATABASE sound" && q "$SOURCE/sound" -c "CREATE EXTENSION pg_buffercache VERSION '1.2'" \
    -c "UPDATE pg_extension SET extversion = '1.1' WHERE extname = 'pg_buffercache'" &&
    q "$SOURCE/postgres" -c "CREATE DATABASE changed TEMPLATE sound" && q "$SOURCE/changed" <<'SQL' || exit 2
SELECT format('CREATE OR REPLACE VIEW pg_buffercache AS %s WHERE false', rtrim(pg_get_viewdef('pg_buffercache'), ';')) \gexec
SQL
tm import "$SOURCE/changed" >"$DIR/told" 2>&1 && bad "the view has the extension's query again"
tail -n 1 "$DIR/told" | grep 'view public.pg_buffercache.*ALTER EXTENSION' || bad "the view is not named"
q "$SOURCE/postgres" -c "CREATE DATABASE miles" && q "$SOURCE/miles" <<'SQL' || exit 2
CREATE EXTENSION cube; CREATE EXTENSION earthdistance; UPDATE pg_extension SET extversion = '1.0' WHERE extname = 'earthdistance';
CREATE SCHEMA miles; CREATE FUNCTION miles.earth() RETURNS float8 IMMUTABLE LANGUAGE sql AS 'SELECT 3959';
SELECT regexp_replace(pg_get_functiondef('gc_to_sec'::regproc), '(public\.)?earth\(\)', 'miles.earth()', 'g') \gexec
SQL
tm import "$SOURCE/miles" >"$DIR/told" 2>&1 && bad "the function counts in metres again"
tail -n 1 "$DIR/told" | grep 'function public.gc_to_sec' || bad "the function is not named"
q "$SOURCE/sound" -c "ALTER EXTENSION pg_buffercache UPDATE" || exit 2
tm import "$SOURCE/sound" || bad "the updated source is refused"
exit "$FAILED"
