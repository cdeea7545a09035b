#!/bin/bash
# Bug: B270
# State: mended
# CI: no
# `cutover` does in the cluster what the source has done to its roles since the first copy. It fails if a new role has got an extension's
# function, or if a dropped one had one. In the control the function passes between roles that stay, and another role is made.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
try() { q "$SOURCE/postgres" -c "CREATE ROLE $1_old; CREATE ROLE $1_app" -c "CREATE DATABASE $1" &&
        q "$SOURCE/$1" -c "CREATE EXTENSION pg_trgm; ALTER FUNCTION show_trgm OWNER TO $1_old; CREATE TABLE t (n int PRIMARY KEY)" || exit 2
    follow "$1" && q "$SOURCE/$1" -c "$2" || exit 2
    tm cutover "$SOURCE/$1" >"$DIR/told" 2>&1 || { bad "$1: $(tail -n 1 "$DIR/told")"; kill "$FOLLOWER"; }; wait "$FOLLOWER"; }
try control "CREATE ROLE control_new; REASSIGN OWNED BY control_old TO control_app"
try made "CREATE ROLE made_new; REASSIGN OWNED BY made_old TO made_new"
try dropped "REASSIGN OWNED BY dropped_old TO dropped_app; DROP ROLE dropped_old"
exit "$FAILED"
