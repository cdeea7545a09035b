#!/bin/bash
# Bug: B213
# State: mended
# CI: no
# Promised: `import` brings a database in (P97). A superuser has made a table, lower() in a wrapper, and an index on that, in the schema public of a database
# that an ordinary role owns. The import is refused once any role of the server has a time zone, even one that cannot connect. The control has none.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
q "$SOURCE/postgres" -c "CREATE ROLE app" || exit 2
bring() { q "$SOURCE/postgres" -c "CREATE DATABASE $1 OWNER app" -c "REVOKE CONNECT ON DATABASE $1 FROM PUBLIC" &&
    q "$SOURCE/$1" -c "CREATE FUNCTION folded(text) RETURNS text IMMUTABLE RETURN lower(\$1);
        CREATE TABLE t AS SELECT 'A' AS name; CREATE INDEX ON t (folded(name)); $2" || exit 2
    tm import "$SOURCE/$1" >/dev/null; }
bring control "" || exit 2
bring labelled "ALTER DATABASE labelled SET app.environment = production" || bad "a setting that nothing reads stops the import"
bring shop "CREATE ROLE stranger; ALTER ROLE stranger SET timezone = 'Asia/Tokyo'" || bad "the time zone of a role that cannot connect stops the import"
exit $FAILED
