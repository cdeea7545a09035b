#!/bin/bash
# Bug: B290
# State: mended
# Promised: a sound source comes over. A user's operator that names a built-in one as its negator writes to that one's row, and the dump repeats it.
# Into a later PostgreSQL the twin takes it for a change, and `import` fails. The control is TO=15.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0 --postgres "${TO:-18}"
q "$SOURCE/postgres" -c "CREATE DATABASE shop" && q "$SOURCE/shop" -c 'CREATE FUNCTION lacks(jsonb, text) RETURNS bool IMMUTABLE RETURN NOT $1 ? $2;
    CREATE OPERATOR !? (leftarg = jsonb, rightarg = text, function = lacks, negator = OPERATOR(pg_catalog.?))' || exit 2
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 || bad "$(tail -n 1 "$DIR/told")"
exit $FAILED
