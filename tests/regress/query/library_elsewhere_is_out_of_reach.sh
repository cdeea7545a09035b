#!/bin/bash
# Bug: B236
# State: mended
# CI: no
# The row store cannot load an extension's library that is installed outside PostgreSQL's own directories (P34).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up --postgres "${TIDEMARK_POSTGRES:-15}"
mkdir -m 755 "$DIR/vendor"; install -m 755 "$(q "$OLTP" -c "SELECT setting FROM pg_config WHERE name = 'PKGLIBDIR'")/fuzzystrmatch.so" "$DIR/vendor/sound.so" || exit 2
q "$OLTP" -c "CREATE FUNCTION usual(text) RETURNS text LANGUAGE c IMMUTABLE STRICT AS 'fuzzystrmatch', 'soundex';
    CREATE FUNCTION vendors(text) RETURNS text LANGUAGE c IMMUTABLE STRICT AS '$DIR/vendor/sound.so', 'soundex'" || exit 2
control "SELECT usual('Robert');"
MUST_ANSWER=1 same "SELECT vendors('Robert');"
exit $FAILED
