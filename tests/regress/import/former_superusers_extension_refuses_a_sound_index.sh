#!/bin/bash
# Bug: B271
# State: mended
# CI: no
# A role that installed citext is no superuser any more. Another's index calls `replace` on a `citext`, and is the same under any path.
# `import` refuses it with "replace(...) is a procedure". In the control the role still is a superuser.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
q "$SOURCE/postgres" -c "CREATE ROLE app" || exit 2
try() { q "$SOURCE/postgres" -c "CREATE ROLE $1_admin SUPERUSER" -c "CREATE DATABASE $1 OWNER app" && q "$SOURCE/$1" <<SQL || exit 2
SET ROLE $1_admin; CREATE EXTENSION citext; CREATE EXTENSION pg_trgm; RESET ROLE; ALTER ROLE $1_admin $2; SET ROLE app;
CREATE FUNCTION squeezed(citext) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(replace(\$1, '' '', ''''))';
CREATE TABLE people (name citext); INSERT INTO people VALUES ('Ann Lee'); CREATE INDEX ON people USING gin (squeezed(name) gin_trgm_ops);
SQL
    tm import "$SOURCE/$1" >"$DIR/told" 2>&1 || bad "$1 is refused: $(tail -n 1 "$DIR/told")"; }
try control SUPERUSER
try shop NOSUPERUSER
exit "$FAILED"
