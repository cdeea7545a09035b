#!/bin/bash
# Bug: B771
# State: open
# Promised: under `import --follow`, "new partitions, indexes and nullable columns with no default are applied" (P123, P412).
# What happens: a migration adds a nullable column to each tenant's schema in turn. The first tenant's is applied. At the second, the command
# stops with "the source's schema has changed: orders, TABLE", and so does every later one, since the new column is also cut out of the
# dump of each other table of that name. The whole copy must be made anew. The control: the tenants' tables have different names.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
arrives() { for _ in {1..120}; do [ "$(q "${OLTP%/*}/$1" -c "SELECT note FROM $2" 2>/dev/null)" = new ] && return; kill -0 $FOLLOWER 2>/dev/null || break; sleep 0.5; done; return 1; }
move() { q $SOURCE/postgres -c "CREATE DATABASE $1" -c "\\c $1" -c "CREATE SCHEMA acme; CREATE SCHEMA globex;
        CREATE TABLE $2 (id int PRIMARY KEY, total int); CREATE TABLE $3 (id int PRIMARY KEY, total int)" && follow $1 || exit 2
    for table in $2 $3; do
        q $SOURCE/$1 -c "ALTER TABLE $table ADD note text" -c "INSERT INTO $table VALUES (1, 10, 'new')" || exit 2
        arrives $1 $table || return 1
    done; tm cutover $SOURCE/$1 >>"$DIR/follow.log" 2>&1; }
move control acme.orders globex.bookings || { cat "$DIR/follow.log"; exit 2; }
move shop acme.orders globex.orders || { bad "$(grep -v '^Following' "$DIR/follow.log" | tail -n 2 | cut -c 1-300)"
    echo "Run again: $(timeout 30 "$BIN" import --follow $SOURCE/shop --dir "$DIR/c" 2>&1 | tail -n 1 | cut -c 1-200)"; }
exit $FAILED
