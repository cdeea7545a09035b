#!/bin/bash
# Bug: W162
# State: mended
# Promised: `import` gives the cluster the server's order of day and month, or fails until you do (the import's LIMITS.md; W151).
# It exits 0, and a login that gives only the style, as pgJDBC does, stores another day. A refusal would pass.
#   owner: the database stores its DateStyle too, and its owner imports it.  edited: the same as a superuser, with a file that was saved since the reload.
#   all_roles: ALTER ROLE ALL is taken for the server's order.
# Cases: HOW=control, HOW=owner, HOW=edited, HOW=all_roles
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
HOW=${HOW:-owner}; stock 15; up
q "$SOURCE/postgres" -c "CREATE ROLE app LOGIN" -c "CREATE DATABASE shop OWNER app" && q "$SOURCE/shop" -c "SET ROLE app; CREATE TABLE orders (due date)" || exit 2
case $HOW in
    all_roles) q "$SOURCE/postgres" -c "ALTER ROLE ALL SET datestyle = 'iso, dmy'" ;;
    *) q "$SOURCE/postgres" -c "ALTER SYSTEM SET datestyle = 'iso, dmy'" -c "ALTER DATABASE shop SET datestyle = 'iso, dmy'" && ctl pg restart ;;
esac || exit 2
if [ "$HOW" = edited ]; then
    until [ "$(q "$SOURCE/postgres" -c "SELECT now() > pg_conf_load_time() + '2s'")" = t ]; do sleep 0.2; done
    q "$SOURCE/postgres" -c "ALTER SYSTEM SET max_wal_senders = 20" || exit 2
fi
url=$SOURCE; [ "$HOW" != owner ] || url=postgresql://app@${SOURCE#*@}
tm import "$url/shop" >"$DIR/said" 2>&1 || { grep -i '^error.*datestyle' "$DIR/said" && exit 0; cat "$DIR/said"; exit 2; }
grep -i date "$DIR/said"; q "$OLTP" -c "ALTER ROLE app PASSWORD 'p'" || exit 2
write() { PGDATESTYLE=ISO q "postgresql://app:p@${1#*@}/shop" -c "INSERT INTO orders VALUES ('01/02/2020') RETURNING due"; }
there=$(write "$SOURCE") && here=$(write "${OLTP%/*}") || exit 2
[ "$there" = "$here" ] || bad "01/02/2020 is $there at the source, and $here in the copy"
exit $FAILED
