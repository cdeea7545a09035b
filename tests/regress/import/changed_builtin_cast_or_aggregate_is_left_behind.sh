#!/bin/bash
# Bug: L91
# State: mended
# `import` brings a database in whole or names what it cannot (P97). A changed built-in function is named, which is the control.
# A built-in aggregate that was replaced, or a built-in cast that was made implicit, is left behind without a word.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0 --postgres 15
try() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" -c "$2" && theirs=$(q "$SOURCE/$1" -c "$3") || exit 2
    tm import "$SOURCE/$1" >"$DIR/told" 2>&1 || { grep -q 'no dump has' "$DIR/told" && return; cat "$DIR/told"; exit 2; }
    ours=$(q "${OLTP%/*}/$1" -c "$3" 2>&1 | head -n 1)
    [ "$theirs" = "$ours" ] || bad "$1: the source gives '$theirs', and the copy '$ours'"; }
try control "CREATE OR REPLACE FUNCTION pg_catalog.initcap(text) RETURNS text IMMUTABLE STRICT RETURN upper(\$1)" "SELECT initcap('ab')"
try sums "CREATE OR REPLACE AGGREGATE pg_catalog.sum(int4) (sfunc = int4_sum, stype = int8, initcond = '0')" "SELECT sum(1) WHERE false"
try casts "UPDATE pg_cast SET castcontext = 'i' WHERE castsource = 'int'::regtype AND casttarget = 'bool'::regtype" "SELECT 1 = true"
exit "$FAILED"
