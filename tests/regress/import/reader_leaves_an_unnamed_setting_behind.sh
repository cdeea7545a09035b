#!/bin/bash
# Bug: W125
# State: open
# W125. Only the application's own queries read its setting in the source's postgresql.conf, and the URL's role is no superuser.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
echo "app.rate = 7" >>"$DIR/pg/postgresql.conf"; ctl pg restart
q "$SOURCE/postgres" -c "CREATE ROLE app LOGIN" -c "CREATE DATABASE shop OWNER app" || exit 2
tm import "postgresql://app@${SOURCE#*@}/shop" >"$DIR/told" 2>&1 || { grep app.rate "$DIR/told" && exit 0; exit 2; }
[ "$(q "${OLTP%/*}/shop" -c "SHOW app.rate")" = 7 ] || bad "the copy lacks the setting"
exit $FAILED
