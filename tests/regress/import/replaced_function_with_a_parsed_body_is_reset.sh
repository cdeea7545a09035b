#!/bin/bash
# Bug: L90
# State: mended
# `import` brings a database in whole or names what it cannot (P97). earthdistance's manual has one change `earth()` for other units.
# With a body in quotes that is named. With `RETURN`, the copy in 18 has the extension's body again, and gives metres for miles.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0 --postgres 18
DISTANCE="SELECT round(earth_distance(ll_to_earth(0, 0), ll_to_earth(0, 1)))"
try() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" -c "CREATE EXTENSION cube; CREATE EXTENSION earthdistance VERSION '1.1'" \
        -c "CREATE OR REPLACE FUNCTION earth() RETURNS float8 LANGUAGE sql IMMUTABLE PARALLEL SAFE $2" || exit 2
    tm import "$SOURCE/$1" >"$DIR/told" 2>&1 || { grep -q 'no dump has.*earth()' "$DIR/told" && return; cat "$DIR/told"; exit 2; }
    theirs=$(q "$SOURCE/$1" -c "$DISTANCE"); ours=$(q "${OLTP%/*}/$1" -c "$DISTANCE")
    [ "$theirs" = "$ours" ] || bad "$1: $(grep equals "$DIR/told") The source gives $theirs, and the copy $ours"; }
try control "AS 'SELECT 3963.2::float8'"
try shop "RETURN 3963.2::float8"
exit "$FAILED"
