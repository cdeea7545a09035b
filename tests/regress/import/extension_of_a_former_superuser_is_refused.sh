#!/bin/bash
# Bug: B256
# State: open
# B256. The application's role was a superuser for as long as it took to install dblink. The import names two functions that nobody has changed.
# The source must come over. Control: postgres installed it.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
q "$SOURCE/postgres" -c "CREATE ROLE app" -c "CREATE DATABASE plain OWNER app" -c "CREATE DATABASE shop OWNER app" || exit 2
q "$SOURCE/plain" -c "CREATE EXTENSION dblink" || exit 2
q "$SOURCE/shop" -c "ALTER ROLE app SUPERUSER; SET ROLE app; CREATE EXTENSION dblink; RESET ROLE; ALTER ROLE app NOSUPERUSER" || exit 2
tm import "$SOURCE/plain" || exit 2
tm import "$SOURCE/shop" >"$DIR/told" 2>&1 || bad "it is refused: $(tail -n 1 "$DIR/told")"
exit "$FAILED"
