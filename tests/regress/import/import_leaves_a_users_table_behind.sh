#!/bin/bash
# Bug: L83
# State: mended
# Promised: `import` brings a database in whole, or leaves none (docs/migrating.md).
# A table that was added to an extension, or made in information_schema, is left behind with its rows, and the copy "equals its source".
# The control has a plain table. A refusal would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
brings() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" -c "CREATE EXTENSION pg_trgm; CREATE TABLE $2 AS SELECT 7; ${3:-}" || exit 2
    tm import "$SOURCE/$1" || { [ "$1" != control ]; return; }
    [ "$(q "${OLTP%/*}/$1" -c "TABLE $2")" = 7 ]; }
brings control t || exit 2
brings member t "ALTER EXTENSION pg_trgm ADD TABLE t" || bad "a table that was added to an extension is gone"
brings hidden information_schema.t || bad "a table in information_schema is gone"
exit $FAILED
