#!/bin/bash
# Bug: L83
# State: mended
# What is left of L83. A user's function that was added to an extension is in no dump. A refusal that names it would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
q "$SOURCE/postgres" -c "CREATE DATABASE shop" &&
    q "$SOURCE/shop" -c "CREATE EXTENSION pg_trgm; CREATE FUNCTION seven() RETURNS int RETURN 7; ALTER EXTENSION pg_trgm ADD FUNCTION seven" || exit 2
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 || { grep seven "$DIR/told" && exit 0; exit 2; }
[ "$(q "${OLTP%/*}/shop" -c "SELECT seven()")" = 7 ] || bad "the function is gone"
exit $FAILED
