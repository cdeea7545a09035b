#!/bin/bash
# Bug: B273
# State: mended
# CI: no
# All functions of `public`, and so citext's, were given to the application's role. `import` must succeed, and the columnar engine must read
# the table. Now the import fails in its last comparison, and says that citext's operator classes were altered. The control keeps the owners.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
q "$SOURCE/postgres" -c "CREATE ROLE app" || exit 2
try() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" <<SQL || exit 2
CREATE EXTENSION citext; CREATE TABLE people (email citext); INSERT INTO people VALUES ('Ann@example.com');
SELECT format('ALTER ROUTINE %s OWNER TO $2', oid::regprocedure) FROM pg_proc WHERE pronamespace = 'public'::regnamespace \gexec
SQL
    tm import "$SOURCE/$1" >"$DIR/told" 2>&1 || bad "$1: the import fails: $(tail -n 2 "$DIR/told")"
    got=$(q "${OLAP%/*}/$1" -c "SELECT count(*) FROM people WHERE email = 'ann@example.com'" 2>&1); [ "$got" = 1 ] || bad "$1: $got"; }
try control postgres
try shop app
exit "$FAILED"
