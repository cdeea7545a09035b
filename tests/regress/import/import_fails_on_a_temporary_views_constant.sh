#!/usr/bin/env bash
# Bug: B201
# State: mended
# CI: no
# Promised: `import` refuses only a constant that would change.
# The check also reads other sessions' temporary objects, which no dump has. So a harmless constant in one fails the import, at its end.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
beside() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" &&
    q "$SOURCE/$1" -c "CREATE $2 VIEW v AS SELECT 'a & b'::tsquery" -c "\\! $BIN import $SOURCE/$1 --dir $DIR/c; true" || exit 2
    q "${OLTP%/*}/$1" -c SELECT; }
beside control "" || exit 2
beside shop TEMP || bad "a session's temporary view has failed the import"
exit $FAILED
