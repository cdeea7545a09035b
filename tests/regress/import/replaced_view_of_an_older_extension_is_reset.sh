#!/bin/bash
# Bug: L83
# State: mended
# What is left of L83. A view of an extension was replaced, and the copy gets a later version of that extension. A refusal that names it would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
q "$SOURCE/postgres" -c "CREATE DATABASE shop" && q "$SOURCE/shop" <<'SQL' || exit 2
CREATE EXTENSION pg_buffercache VERSION '1.2';
SELECT format('CREATE OR REPLACE VIEW pg_buffercache AS %s WHERE false', rtrim(pg_get_viewdef('pg_buffercache'), ';')) \gexec
SQL
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 || { grep 'view public.pg_buffercache' "$DIR/told" && exit 0; exit 2; }
[ "$(q "${OLTP%/*}/shop" -c "SELECT count(*) FROM pg_buffercache")" = 0 ] || bad "the view has the extension's query again"
exit "$FAILED"
