#!/bin/bash
# Bug: B272
# State: mended
# CI: no
# LIMITS.md: a built-in's cost and `LEAKPROOF` are left behind. From 15 into 18 they fail the import, if 18 defines that function otherwise.
# The control changes two that both define alike.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0 --postgres 18
try() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" -c "ALTER FUNCTION $2 LEAKPROOF; ALTER FUNCTION $3 COST 50" || exit 2
    tm import "$SOURCE/$1" >"$DIR/told" 2>&1 || bad "$1 is refused: $(tail -n 1 "$DIR/told")"; }
try control "date_trunc(text, timestamptz)" jsonb_pretty
try shop "date_trunc(text, timestamptz, text)" jsonb_strip_nulls
exit "$FAILED"
