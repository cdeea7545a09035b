#!/bin/bash
# Bug: L83
# State: mended
# L83. A function of an extension was replaced, and the copy gets a later version of that extension. A refusal that names it passes.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
q "$SOURCE/postgres" -c "CREATE DATABASE shop" &&
    q "$SOURCE/shop" -c "CREATE EXTENSION pg_trgm VERSION '1.3'; CREATE OR REPLACE FUNCTION show_limit() RETURNS real RETURN 7" || exit 2
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 || { grep show_limit "$DIR/told" && exit 0; exit 2; }
[ "$(q "${OLTP%/*}/shop" -c "SELECT show_limit()")" = 7 ] || bad "the function has the extension's body again"
exit "$FAILED"
