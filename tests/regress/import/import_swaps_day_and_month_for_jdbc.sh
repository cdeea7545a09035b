#!/bin/bash
# Bug: W151
# State: mended
# Promised: `import` stores for the database the DateStyle that it took from its server (the import's LIMITS.md), and says so.
# A login that gives only the style, as pgJDBC does, or a role that stores only that, takes the order from the server and never from the database.
# So such writers read 01/02/2020 as 1 February at the source, and as 2 January in the copy. The control gives no style. A refusal would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
q "$SOURCE/postgres" -c "ALTER SYSTEM SET datestyle = 'iso, dmy'" -c "CREATE DATABASE shop" && ctl pg restart || exit 2
q "$SOURCE/shop" -c "CREATE TABLE orders (due date); GRANT ALL ON orders TO PUBLIC;
    CREATE ROLE app LOGIN PASSWORD 'p'; CREATE ROLE styled LOGIN PASSWORD 'p'; ALTER ROLE styled SET datestyle = iso" || exit 2
tm import "$SOURCE/shop" >"$DIR/said" 2>&1 || { grep -i '^error.*datestyle' "$DIR/said" && exit 0; exit 2; }
write() { env "${@:3}" psql -XqAt "postgresql://$2:p@${1#*@}/shop" -c "INSERT INTO orders VALUES ('01/02/2020') RETURNING due"; }
same() { local there here; there=$(write "$SOURCE" "$@") && here=$(write "${OLTP%/*}" "$@") || exit 2
    echo "$*: $there at the source, $here in the copy"; [ "$there" = "$here" ]; }
same app || exit 2
same app PGDATESTYLE=ISO || bad "a client that logs in with DateStyle=ISO stores another day"
same styled || bad "a role that has DateStyle = ISO stores another day"
exit $FAILED
