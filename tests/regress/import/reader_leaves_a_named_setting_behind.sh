#!/bin/bash
# Bug: W125
# State: mended
# W125. An application's own settings are in the source's postgresql.conf, and its definitions read them. The URL's role is no superuser.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
printf '%s\n' "app.rate = 7" "app.region = 'south'" "app.shard_id = 3" >>"$DIR/pg/postgresql.conf"; ctl pg restart
q "$SOURCE/postgres" -c "CREATE ROLE app LOGIN" -c "CREATE DATABASE shop OWNER app" &&
    q "$SOURCE/shop" -c "SET ROLE app; CREATE VIEW v AS SELECT current_setting('app.region', true), text 'example.com';
        CREATE FUNCTION rate() RETURNS text LANGUAGE sql AS 'SELECT current_setting(''app.rate'', true)';
        CREATE TABLE t (shard text DEFAULT current_setting('app.shard_id', true))" || exit 2
URL=postgresql://app@${SOURCE#*@}/shop
tm import "$URL?options=-c%20app.rate%3D8" 2>&1 | grep "own app.rate hides" ||
    { bad "the reader's own value hides the server's, and nothing is said"; q "$OLTP" -c "DROP DATABASE shop WITH (FORCE)"; }
tm import "$URL" || exit 2
ASK="SELECT *, rate() FROM v; INSERT INTO t DEFAULT VALUES RETURNING *"
there=$(q "$SOURCE/shop" -c "$ASK"); here=$(q "${OLTP%/*}/shop" -c "$ASK")
[ "$there" = "$here" ] || bad "the source gives $there, and the copy $here"
exit $FAILED
